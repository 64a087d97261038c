"""What one restricted certificate can make a controller or storage server read and hold."""

import http.client
import select
import socket

import pytest

from harness.cluster import MIB
from harness.polling import wait_until
from http_interface import HttpInterface
from role_methods import METHODS
from rpc_connection import (INVALID_ARGUMENT, SOCKET_TIMEOUT, SUCCESS, RpcConnection,
                            create_tls_context, encode_header, split_address)


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(tls=True, servers=3, disks_per_server=1, racks=3)


@pytest.fixture
def reader_context(cluster):
    cluster.run("certificates", "issue", "reader", "backup", "--volume", "scans")
    credentials = cluster.directory / "certificates" / "backup"
    return create_tls_context(credentials, credentials)


def test_http_request_is_refused_before_its_body(cluster, reader_context):
    interface = HttpInterface(cluster)
    connection = http.client.HTTPSConnection(interface.host, interface.port, context=reader_context)
    connection.putrequest("POST", "/api/v1/risk")
    connection.putheader("Transfer-Encoding", "chunked")
    connection.endheaders()
    assert connection.getresponse().status == 403


def test_large_rpc_request_is_refused_before_its_body(cluster, reader_context):
    for process, method in [
        ("controller-0", "lookup_disks"),
        ("controller-0", "report_sessions"),
        ("controller-0", "report_latency"),
        ("controller-0", "heartbeat"),
        ("storage-0", "read_range"),
    ]:
        connection = RpcConnection(cluster.get_process(process)["address"], reader_context)
        connection.send_header(METHODS[method], body_size=2**21, body_checksum=0)
        assert connection.receive_status() == INVALID_ARGUMENT

    connection = RpcConnection(cluster.get_process("controller-0")["address"], reader_context)
    disk_count = 24_000
    assert connection.call(METHODS["lookup_disks"], disk_count, *range(disk_count)) == SUCCESS


@pytest.mark.parametrize("process", ["controller-0", "storage-0"])
def test_connections_of_one_certificate_share_a_memory_limit(cluster, reader_context, process):
    address = cluster.get_process(process)["address"]
    idle_connection = RpcConnection(address, reader_context)
    status = idle_connection.call(METHODS["lookup_disks"], 0)
    poller, sockets = select.poll(), []
    for _ in range(200):
        sockets.append(reader_context.wrap_socket(
            socket.create_connection(split_address(address), SOCKET_TIMEOUT)))
        sockets[-1].sendall(encode_header(METHODS["read_range"], 0, 0, payload_size=16 * MIB))
        poller.register(sockets[-1], select.POLLRDHUP)
    # A controller has up to four threads with 512 MiB each.
    wait_until(lambda: len(sockets) - len(poller.poll(0)) <= 4 * 512 // 16, "closed connections")
    assert idle_connection.call(METHODS["lookup_disks"], 0) == status
