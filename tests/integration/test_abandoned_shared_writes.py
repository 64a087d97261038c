"""A client closes its connection to a shared volume, and then writes through another gateway."""

import nbd
import pytest

from harness.cluster import BLOCK_SIZE, MIB
from harness.polling import wait_until
from test_closed_connections import count_connections
from test_ownership import HOST_A, connect_from

VOLUME_SIZE = 48 * MIB
LAST_OFFSET = VOLUME_SIZE - BLOCK_SIZE


def start_write(handle):
    handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(b"A" * BLOCK_SIZE)), LAST_OFFSET)


def start_trim(handle):
    handle.aio_trim(VOLUME_SIZE, 0)


def start_zeroing(handle):
    handle.aio_zero(VOLUME_SIZE, 0, flags=nbd.CMD_FLAG_NO_HOLE)


@pytest.mark.parametrize("start_request", [start_write, start_trim, start_zeroing])
def test_request_of_a_paused_gateway_does_not_replace_a_later_write(start_cluster, start_request):
    cluster = start_cluster(gateways=2)
    cluster.create_volume("scans", "48MiB", True)
    abandoned = connect_from(cluster, HOST_A, "scans")
    successor = connect_from(cluster, HOST_A, "scans", 1)
    wait_until(lambda: count_connections(cluster, "scans") == 2, "both connections")
    cluster.pause_processes("gateway-0")
    start_request(abandoned)
    abandoned.aio_disconnect()
    while abandoned.aio_get_direction() & nbd.AIO_DIRECTION_WRITE:
        abandoned.poll(100)
    del abandoned
    successor.pwrite(b"L" * BLOCK_SIZE, LAST_OFFSET)
    cluster.resume_processes("gateway-0")
    wait_until(lambda: count_connections(cluster, "scans") == 1, "the end of the connection")
    assert successor.pread(BLOCK_SIZE, LAST_OFFSET) == b"L" * BLOCK_SIZE


@pytest.mark.parametrize("start_request", [start_trim, start_zeroing])
def test_request_of_many_parts_completes_before_a_disconnect(cluster, start_request):
    cluster.run("volume", "create", "scans", "--size", "48MiB", "--stripe-unit", "64KiB",
                "--shared")
    handle = connect_from(cluster, HOST_A, "scans")
    handle.pwrite(b"O" * BLOCK_SIZE, LAST_OFFSET)
    start_request(handle)
    handle.shutdown()
    reader = connect_from(cluster, HOST_A, "scans")
    assert reader.pread(BLOCK_SIZE, LAST_OFFSET) == bytes(BLOCK_SIZE)
