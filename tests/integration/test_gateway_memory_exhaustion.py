"""Requests that wait for the controllers must leave gateway memory for other volumes."""

import contextlib

import nbd

from harness.cluster import MIB
from test_ownership import HOST_A, WRITE, connect_from, connect_raw, encode_request

REQUEST_SIZE = 32 * MIB
# Each takes 28 MiB of the 512 MiB that all connections share.
CONNECTION_COUNT = 18


def test_large_first_writes_block_no_read_of_another_volume(cluster):
    for name in ("scans", "logs"):
        cluster.create_volume(name, "32MiB")
    reader = connect_from(cluster, HOST_A, "logs")
    reader.pread(REQUEST_SIZE, 0)
    request = encode_request(WRITE, b"A" * REQUEST_SIZE)
    with contextlib.ExitStack() as stack:
        connections = [stack.enter_context(connect_raw(cluster, "scans"))
                       for _ in range(CONNECTION_COUNT)]
        controllers = cluster.list_process_names("controller")
        cluster.pause_processes(*controllers)
        stack.callback(cluster.resume_processes, *controllers)
        for connection in connections:
            connection.settimeout(2)
            # A gateway may postpone reading the payload.
            with contextlib.suppress(TimeoutError):
                connection.sendall(request)
        cookie = reader.aio_pread(nbd.Buffer(REQUEST_SIZE), 0)
        while not reader.aio_command_completed(cookie):
            if not reader.poll(5000):
                raise TimeoutError(f"no reply to a read of length={REQUEST_SIZE} within 5 s")
