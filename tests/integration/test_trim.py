"""Trim on a full cluster, and the reclamation of trim records."""

import os

import nbd
import pytest

from harness.cluster import BLOCK_SIZE, MIB
from harness.polling import wait_until
from volume_data import (assert_contents, assert_intact_copies, create_filled_volume,
                         get_used_bytes)

GIB = 1024 * MIB


def test_discard_after_enospc_frees_everything_and_leaves_room_for_repair(start_cluster):
    cluster = start_cluster(servers=4, racks=4, disks_per_server=1, extent_size="4MiB")
    contents = create_filled_volume(cluster, "other", 8 * MIB)
    cluster.create_volume("volume", 4 * GIB)
    handle, data = cluster.connect("volume"), os.urandom(MIB)
    with pytest.raises(nbd.Error, match="ENOSPC"):
        for offset in range(0, 4 * GIB, MIB):
            handle.pwrite(data, offset)
    for offset in range(0, 4 * GIB, 256 * MIB):
        handle.trim(256 * MIB, offset)
    assert_contents(handle, bytes(80 * MIB))
    cluster.run("sim", "fail", cluster.locate_block("other", 0)["disks"][0])
    wait_until(lambda: get_used_bytes(cluster) == 3 * len(contents), "only the other volume")
    wait_until(lambda: cluster.get_status()["min_copies"] == 3, "min_copies=3")
    assert_contents(cluster.connect("other"), contents)


def test_write_and_trim_continue_beyond_the_size_of_the_index(start_cluster):
    # The index of a 64 MiB disk admits clients up to about 6,000 trim records of a shared volume.
    cluster = start_cluster(servers=3, racks=3, disks_per_server=1, disk_size="64MiB",
                            extent_size="4MiB")
    volume_size = 10240 * BLOCK_SIZE
    cluster.create_volume("volume", volume_size, shared=True)
    handle, data = cluster.connect("volume"), os.urandom(4 * MIB)
    for offset in range(0, volume_size, len(data)):
        handle.pwrite(data, offset)
        handle.trim(len(data) - BLOCK_SIZE, offset + BLOCK_SIZE)
    cluster.stop_all()
    cluster.start_all()
    handle = cluster.connect("volume")
    for offset in range(0, volume_size, len(data)):
        assert_contents(handle, data[:BLOCK_SIZE] + bytes(BLOCK_SIZE), offset)
    cluster.wait_until_healthy()
    assert_intact_copies(cluster)
