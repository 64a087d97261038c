"""Snapshots and mirrors after an operator has accepted a loss."""

import os

import nbd
import pytest

from harness.cluster import BLOCK_SIZE, KIB, MIB
from harness.polling import wait_until
from snapshot_data import change_volume, connect_snapshot, get_error
from test_mirroring import SMALL_CLUSTER, wait_for_pull
from volume_data import assert_contents, create_filled_volume


def test_secondary_that_has_lost_an_extent_is_promoted_only_after_another_pull(start_cluster):
    first, second = start_cluster(**SMALL_CLUSTER), start_cluster(disks_per_server=1)
    contents = create_filled_volume(first, "scans", MIB)
    first.run("mirror", "demote", "scans")
    second.run("mirror", "start", "scans", "--from", first.path)
    wait_for_pull(second, "scans", first.run_json("snapshot", "list")[-1]["name"])
    disk_ids = second.locate_block("scans", 0)["disks"]
    second.kill_processes(*(second.get_disk(disk_id)["server"] for disk_id in disk_ids))
    for disk_id in disk_ids:
        second.wait_for_disk_state(disk_id, "offline")
    second.run("disk", "fail", "--force", *disk_ids)
    second.run("volume", "accept-loss", "scans")
    assert [row["state"] for row in second.run_json("snapshot", "list")] == ["damaged"]
    assert "has lost data" in get_error(second, "mirror", "promote", "scans")
    first.run("mirror", "promote", "scans", "--force")
    first.run("mirror", "demote", "scans")
    second.run("mirror", "promote", "scans")
    assert_contents(second.connect("scans"), contents)


def test_salvage_of_all_members_damages_the_earlier_snapshots(start_cluster):
    cluster = start_cluster(disks_per_server=1, **SMALL_CLUSTER)
    contents = create_filled_volume(cluster, "scans", MIB)
    cluster.run("snapshot", "create", "scans/filled")
    change_volume(cluster, "scans", contents, [], (0,))
    cluster.run("snapshot", "create", "scans/trimmed")
    disks, names = cluster.list_disks(), cluster.list_process_names("storage")
    cluster.kill_processes(*names)
    for disk in disks:
        with open(disk["path"], "r+b") as disk_file:
            os.pwrite(disk_file.fileno(), os.urandom(2 * MIB), 8 * KIB)
    for name in names:
        cluster.start_process(name)
    command = ["disk", "accept-salvage", disks[0]["id"]]
    wait_until(lambda: cluster.run(*command, expected_status=None).returncode == 0, "a salvage")
    assert [row["state"] for row in cluster.run_json("snapshot", "list")] == ["damaged"] * 2
    with pytest.raises(nbd.Error, match="Input/output error"):
        connect_snapshot(cluster, "scans/trimmed").pread(BLOCK_SIZE, 0)
    head = cluster.connect("scans").pread(MIB, 0)
    assert head[BLOCK_SIZE:] == contents[BLOCK_SIZE:]
    cluster.run("snapshot", "create", "scans/salvaged")
    assert_contents(connect_snapshot(cluster, "scans/salvaged"), head)
