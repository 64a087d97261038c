"""Damage to recent writes and to the metadata of disks."""

import os
import time
from pathlib import Path

import nbd
import pytest

from data_directories import damage_stored_copy, find_stored_copies
from harness.cluster import BLOCK_SIZE, MIB
from volume_data import (
    assert_contents, assert_three_copies, create_filled_volume, wait_for_all_controllers,
)

PAGE_SIZE = 4096
JOURNAL_OFFSET = 2 * PAGE_SIZE
JOURNAL_SIZE = 2 * MIB
COPY_DISTANCE = JOURNAL_SIZE // 4
THREE_DISKS = {"servers": 3, "racks": 3, "disks_per_server": 1, "disk_size": "64MiB"}


def overwrite_range(disk, offset, size):
    with Path(disk["path"]).open("r+b", buffering=0) as disk_file:
        os.pwrite(disk_file.fileno(), os.urandom(size), offset)
        os.fsync(disk_file.fileno())


def test_recent_write_that_is_damaged_in_every_copy_returns_an_error(start_cluster):
    cluster = start_cluster(**THREE_DISKS, plaintext_disks="true")
    contents = create_filled_volume(cluster, "volume", MIB)
    handle, block = cluster.connect("volume"), os.urandom(BLOCK_SIZE)
    handle.pwrite(block, 0)
    time.sleep(5)
    cluster.kill_processes(*cluster.list_process_names("storage"))
    copies = find_stored_copies(cluster, block)
    assert len(copies) == 3
    for path, offset in copies.items():
        damage_stored_copy(path, offset)
    cluster.start_all()
    assert_contents(handle, contents[BLOCK_SIZE:], BLOCK_SIZE)
    with pytest.raises(nbd.Error, match="EIO"):
        handle.pread(BLOCK_SIZE, 0)


def test_fsck_repairs_metadata_so_that_either_copy_can_be_lost(start_cluster):
    cluster = start_cluster(**THREE_DISKS)
    contents = create_filled_volume(cluster, "volume", 8 * MIB)
    disks = cluster.list_disks()
    for disk in disks:
        overwrite_range(disk, 0, JOURNAL_OFFSET + 2 * PAGE_SIZE)
    assert cluster.run_json("fsck")["metadata_pages_repaired"] == 3 * 4
    assert cluster.run_json("fsck")["metadata_pages_repaired"] == 0
    cluster.stop_all()
    for disk in disks:
        overwrite_range(disk, JOURNAL_OFFSET + COPY_DISTANCE, COPY_DISTANCE)
        overwrite_range(disk, disk["capacity_bytes"] - PAGE_SIZE, PAGE_SIZE)
    cluster.start_all()
    assert_contents(cluster.connect("volume"), contents)


def test_blocks_are_salvaged_when_journals_are_destroyed(start_cluster):
    cluster = start_cluster(**THREE_DISKS)
    contents = bytes(MIB) + create_filled_volume(cluster, "volume", 8 * MIB)[MIB:]
    handle = cluster.connect("volume")
    handle.trim(MIB, 0)
    disks = cluster.list_disks()

    def restart_without_journals(damaged_disks):
        cluster.kill_processes(*cluster.list_process_names("storage"))
        for disk in damaged_disks:
            overwrite_range(disk, JOURNAL_OFFSET, JOURNAL_SIZE)
        for disk in disks:
            cluster.start_process(disk["server"])

    def count_salvaged_disks(client):
        return [check["code"] for check in client.get_status()["checks"]].count("salvaged_disk")

    restart_without_journals(disks[:2])
    assert_contents(handle, contents)
    assert_three_copies(cluster)

    restart_without_journals(disks)
    wait_for_all_controllers(
        cluster, lambda client: count_salvaged_disks(client) == 3, "three salvaged disks")
    assert cluster.get_status()["health"] == "critical"
    report = cluster.run_json("fsck", expected_status=1)
    assert report["min_copies"] == 0 and "accept-salvage" in report["errors"][0]
    cluster.run("disk", "accept-salvage", disks[0]["id"])
    assert_contents(handle, contents[MIB:], MIB)
    assert_three_copies(cluster)
