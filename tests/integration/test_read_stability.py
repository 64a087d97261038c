"""A value that a read has returned, after the loss of both disks that held it."""

import os

import nbd
import pytest

from harness.cluster import BLOCK_SIZE, MIB
from harness.polling import wait_until
from volume_data import create_filled_volume


@pytest.mark.xfail(raises=AssertionError, reason="A read needs only two holders of a write.")
def test_read_value_survives_the_loss_of_two_disks(start_cluster):
    cluster = start_cluster(servers=3, racks=3, disks_per_server=1, disk_size="64MiB", gateways=2)
    create_filled_volume(cluster, "volume", MIB)
    writer, reader = cluster.connect("volume"), cluster.connect("volume", gateway=1)
    writer.pwrite(os.urandom(BLOCK_SIZE), 0)
    block = os.urandom(BLOCK_SIZE)
    cluster.pause_processes("storage-2")
    writer.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(block)), 0)

    def is_write_visible():
        writer.poll(10)
        return reader.pread(BLOCK_SIZE, 0) == block

    wait_until(is_write_visible, "a read of the unacknowledged write")
    cluster.kill_processes("gateway-0", "storage-2")
    for server in ("storage-0", "storage-1"):
        cluster.run("sim", "fail", *cluster.list_disk_ids(server))
    cluster.start_process("storage-2")
    for server in ("storage-0", "storage-1"):
        cluster.run("disk", "add", "--server", server)
    is_unchanged = reader.pread(BLOCK_SIZE, 0) == block
    assert is_unchanged
