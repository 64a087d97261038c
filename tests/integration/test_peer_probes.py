"""Writes for which a gateway has to learn whether their connection is still open."""

import select
import socket
import time

import nbd
import pytest

from harness.cluster import BLOCK_SIZE, MIB
from harness.polling import wait_until
from test_closed_connections import REPLY_SIZE, count_connections
from test_ownership import (DISCONNECT, HOST_A, HOST_B, WRITE, connect_from, connect_raw,
                            encode_request, write_block)

FLUSH = 3
REPLY_PREFIX_SIZE = 6


def write_and_close_during_pause(cluster, connection):
    wait_until(lambda: count_connections(cluster, "scans") == 2, "both connections")
    cluster.pause_processes("gateway-0")
    with connection:
        connection.sendall(encode_request(WRITE, b"A" * 512) + encode_request(DISCONNECT))


def resume_gateway(cluster):
    cluster.resume_processes("gateway-0")
    wait_until(lambda: count_connections(cluster, "scans") == 1, "the end of the connection")


@pytest.mark.parametrize("has_standby_written", [False, True])
def test_first_write_never_follows_one_through_another_gateway(start_cluster, has_standby_written):
    cluster = start_cluster(gateways=2)
    cluster.create_volume("scans", "4MiB")
    standby = connect_from(cluster, HOST_A, "scans", 1)
    if has_standby_written:
        write_block(standby, b"O")
    write_and_close_during_pause(cluster, connect_raw(cluster, "scans"))
    write_block(standby, b"L")
    resume_gateway(cluster)
    assert standby.pread(1, 0) == b"L"
    write_block(standby, b"N")


@pytest.mark.xfail(reason="the gateway cannot tell this write from an earlier, retransmitted one",
                   strict=False)
def test_write_before_disconnect_follows_an_earlier_write_of_a_sibling(cluster):
    cluster.create_volume("scans", "4MiB")
    sibling = connect_from(cluster, HOST_A, "scans")
    connection = connect_raw(cluster, "scans")
    write_block(sibling, b"O")
    write_and_close_during_pause(cluster, connection)
    resume_gateway(cluster)
    assert sibling.pread(1, 0) == b"A"


def test_write_before_disconnect_completes_after_a_later_reply(cluster):
    cluster.create_volume("scans", "4MiB")
    sibling = connect_from(cluster, HOST_A, "scans")
    connection = connect_raw(cluster, "scans")
    write_block(sibling, b"O")
    connection.sendall(encode_request(FLUSH))
    connection.recv(REPLY_SIZE, socket.MSG_WAITALL)
    write_and_close_during_pause(cluster, connection)
    resume_gateway(cluster)
    assert sibling.pread(1, 0) == b"A"
    sibling.flush()


@pytest.mark.parametrize("is_shared", [False, True])
def test_write_dropped_before_disconnect_fails_the_next_flush_of_its_client(cluster, is_shared):
    cluster.create_volume("scans", "4MiB", is_shared)
    sibling = connect_from(cluster, HOST_A, "scans")
    connection = connect_raw(cluster, "scans")
    write_block(sibling, b"O")
    other_client = connect_from(cluster, HOST_B, "scans")
    wait_until(lambda: count_connections(cluster, "scans") == 3, "all connections")
    cluster.pause_processes("gateway-0")
    with connection:
        connection.sendall(encode_request(WRITE, b"A" * BLOCK_SIZE) + encode_request(DISCONNECT))
    cluster.resume_processes("gateway-0")
    wait_until(lambda: count_connections(cluster, "scans") == 2, "the end of the connection")
    other_client.flush()
    with pytest.raises(nbd.Error, match="write dropped|Input/output"):
        sibling.flush()
    sibling.flush()
    assert sibling.pread(BLOCK_SIZE, 0) == b"O" * BLOCK_SIZE


def test_immediate_flush_reports_a_write_dropped_before_disconnect(cluster):
    cluster.create_volume("scans", "4MiB")
    sibling = connect_from(cluster, HOST_A, "scans")
    connection = connect_raw(cluster, "scans")
    write_block(sibling, b"O")
    write_and_close_during_pause(cluster, connection)
    cookie = sibling.aio_flush()
    resume_gateway(cluster)
    while sibling.aio_in_flight():
        sibling.poll(-1)
    try:
        sibling.aio_command_completed(cookie)
    except nbd.Error as error:
        assert error.errno == "EIO"
    else:
        assert sibling.pread(1, 0) == b"A", "FLUSH succeeded although the write was dropped"


@pytest.mark.parametrize("has_failed_write", [False, True])
def test_conflicting_writes_leave_probe_bytes_for_the_first_write(cluster, has_failed_write):
    def start_write(offset, length):
        return second.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(b"N" * length)), offset)

    def is_complete():
        while second.aio_in_flight() and second.poll(10):
            pass
        return second.aio_in_flight() == 0

    cluster.create_volume("scans", "128MiB")
    interrupted = connect_from(cluster, HOST_A, "scans")
    write_block(interrupted, b"O")
    cluster.kill_processes("gateway-0")
    if has_failed_write:
        configuration = cluster.path / "gateway-0" / "config.toml"
        configuration.write_text('io_timeout = "3s"\n' + configuration.read_text())
    cluster.start_process("gateway-0")
    first, second = (connect_from(cluster, HOST_A, "scans") for _ in range(2))
    controllers = cluster.list_process_names("controller")
    if has_failed_write:
        cluster.pause_processes(*controllers)
        with pytest.raises(nbd.Error, match="Input/output"):
            write_block(second, b"E")
        cluster.resume_processes(*controllers)
        cluster.run("status", "--wait")
    write_block(first, b"F")
    cluster.pause_processes(*controllers)
    cookies = []
    for offset in range(0, 8 * BLOCK_SIZE, BLOCK_SIZE):
        first.pwrite(b"F" * 4096, offset)
        cookies.append(start_write(offset, 4096))
        time.sleep(0.05)
    cluster.resume_processes(*controllers)
    # These exceed the connection's memory, so its input is never idle.
    cookies += [start_write(index * MIB, MIB) for index in range(16, 112)]
    wait_until(is_complete, "the writes of the second connection")
    assert all(second.aio_command_completed(cookie) for cookie in cookies)


def test_waiting_writes_block_no_write_to_a_healthy_extent(start_cluster):
    block_count = 256
    cluster = start_cluster(servers=6)
    cluster.run("volume", "create", "scans", "--size", "16MiB", "--stripe-unit", "64KiB",
                "--shared")
    handle = connect_from(cluster, HOST_A, "scans")
    handle.pwrite(b"O" * BLOCK_SIZE * block_count, 0)
    disks = cluster.get_disks_by_id()

    def find_servers(index):
        return [disks[disk]["server"] for disk in cluster.locate_block("scans", index)["disks"]]

    def start_write(index):
        data = nbd.Buffer.from_bytearray(bytearray(b"N" * BLOCK_SIZE))
        return handle.aio_pwrite(data, index * BLOCK_SIZE)

    healthy_index, stopped = next((index, server) for index in range(1, block_count)
                                  for server in set(find_servers(0)) - set(find_servers(index)))
    cluster.pause_processes(*cluster.list_process_names("controller"), stopped)
    # Each probe uses up bytes of the next reply, unless it is shared with the previous write.
    for _ in range(8):
        start_write(0)
        while handle.poll(200):
            pass
    cookie = start_write(healthy_index)

    def is_complete():
        while handle.poll(10):
            pass
        return handle.aio_command_completed(cookie)

    wait_until(is_complete, "the write to the healthy extent")


def test_silence_is_no_proof_of_an_open_connection(start_cluster):
    """A connection whose FIN is lost looks like this one, which only responds to keepalives."""
    block_count = 256
    cluster = start_cluster(servers=6)
    cluster.run("volume", "create", "scans", "--size", "16MiB", "--stripe-unit", "64KiB")
    silent, sibling = (connect_from(cluster, HOST_A, "scans") for _ in range(2))
    silent.pwrite(b"O" * BLOCK_SIZE * block_count, 0)
    disks = cluster.get_disks_by_id()
    servers = [{disks[disk]["server"] for disk in cluster.locate_block("scans", index)["disks"]}
               for index in range(8)]
    healthy_index, stopped = next((index, server) for index, names in enumerate(servers)
                                  for server in servers[0] - names)
    healthy_offset = healthy_index * BLOCK_SIZE

    def start_write(offset, value):
        return silent.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(value * 512)), offset)

    processes = [*cluster.list_process_names("controller"), stopped]
    cluster.pause_processes(*processes)
    start_write(0, b"W")
    # Each read of the waiting write's range takes a probe, until its bytes are used up.
    with socket.fromfd(silent.aio_get_fd(), socket.AF_INET, socket.SOCK_STREAM) as transport:
        def count_prefix_bytes():
            is_readable = select.select([transport], [], [], 0)[0]
            return len(transport.recv(REPLY_SIZE, socket.MSG_PEEK)) if is_readable else 0

        def probe_connection():
            if count_prefix_bytes() < REPLY_PREFIX_SIZE:
                sibling.aio_pread(nbd.Buffer(512), 0)
            return count_prefix_bytes() == REPLY_PREFIX_SIZE

        wait_until(probe_connection, "the last prefix byte", interval=0.3)
    sibling.pwrite(b"L" * 512, healthy_offset)
    cookie = start_write(healthy_offset, b"A")
    # Release 0.4 took 2 s of silence for a proof.
    for _ in range(60):
        silent.poll(100)
    assert not silent.aio_command_completed(cookie)
    cluster.resume_processes(*processes)
    while silent.aio_in_flight():
        silent.poll(-1)
    assert silent.aio_command_completed(cookie)
    assert sibling.pread(1, healthy_offset) == b"A"


@pytest.mark.xfail(reason="the proxy acknowledges the probes of a closed connection", strict=True,
                   raises=AssertionError)
def test_abandoned_write_behind_a_proxy_follows_no_later_one(cluster):
    cluster.create_volume("scans", "4MiB")
    # The proxy's connection to the gateway. Its client has sent a write, and closed its socket.
    with connect_raw(cluster, "scans") as upstream:
        buffered_write = encode_request(WRITE, b"A" * 512)
        successor = connect_from(cluster, HOST_A, "scans")
        write_block(successor, b"L")
        upstream.sendall(buffered_write)
        upstream.recv(REPLY_SIZE, socket.MSG_WAITALL)
    assert successor.pread(1, 0) == b"L"
