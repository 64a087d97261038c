"""The requests of an NBD connection that its client has closed."""

import contextlib
import socket

import nbd
import pytest

from harness.cluster import BLOCK_SIZE
from harness.polling import wait_until
from test_ownership import (DISCONNECT, HOST_A, WRITE, connect_from, connect_raw, encode_request,
                            write_block)

REPLY_SIZE = 16


def count_connections(cluster, volume):
    return sum(client["count"]
               for client in cluster.run_json("volume", "show", volume)["connections"])


@pytest.mark.parametrize(("shared", "later_gateway"), [(False, 0), (True, 0), (True, 1)])
def test_backlog_never_follows_a_later_write(start_cluster, shared, later_gateway):
    cluster = start_cluster(gateways=2)
    cluster.create_volume("scans", "4MiB", shared)
    live = connect_from(cluster, HOST_A, "scans", later_gateway)
    write_block(live, b"O")
    request = encode_request(WRITE, b"A" * BLOCK_SIZE)
    with connect_raw(cluster, "scans") as abandoned:
        abandoned.sendall(request)
        abandoned.recv(REPLY_SIZE, socket.MSG_WAITALL)
        wait_until(lambda: count_connections(cluster, "scans") == 2, "both connections")
        cluster.pause_processes("gateway-0")
        # Once the socket buffers are full, the FIN waits behind the requests.
        abandoned.settimeout(0.5)
        with pytest.raises(TimeoutError):
            abandoned.sendall(request * 1024)
    cookie = live.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(b"L" * BLOCK_SIZE)), 0)
    if later_gateway == 0:
        cluster.resume_processes("gateway-0")
    while not live.aio_command_completed(cookie):
        live.poll(-1)
    cluster.resume_processes("gateway-0")
    wait_until(lambda: count_connections(cluster, "scans") == 1, "the end of the connection")
    assert live.pread(BLOCK_SIZE, 0)[:1] == b"L"


def test_input_after_disconnect_request_discards_no_reply(module_cluster):
    module_cluster.create_volume("large", "4MiB")
    length = 4 << 20
    read_request = encode_request(0)[:-4] + length.to_bytes(4, "big")
    with connect_raw(module_cluster, "large") as connection:
        # The end of the reply is then still unsent when the gateway has written it.
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, BLOCK_SIZE)
        connection.sendall(read_request + encode_request(DISCONNECT))
        received_size = len(connection.recv(REPLY_SIZE, socket.MSG_WAITALL))
        # Stands for the closure alert of a TLS client.
        connection.sendall(bytes(24))
        with contextlib.suppress(ConnectionResetError):
            while data := connection.recv(16):
                received_size += len(data)
    assert received_size == REPLY_SIZE + length
