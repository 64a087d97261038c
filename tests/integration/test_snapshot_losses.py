"""Snapshots and mirrors after an operator has accepted a loss."""

import os

import nbd
import pytest

from harness.cluster import BLOCK_SIZE, KIB, MIB
from harness.polling import wait_until
from mirror_sites import wait_for_pull
from snapshot_data import change_volume, connect_snapshot, get_error
from test_backup import interrupt_transfer
from test_mirroring import SMALL_CLUSTER
from volume_data import assert_contents, create_filled_volume


def restart_without_journals(cluster, disks):
    """Kills all storage servers, and starts only those of `disks`."""
    cluster.kill_processes(*cluster.list_process_names("storage"))
    for disk in disks:
        with open(disk["path"], "r+b") as disk_file:
            os.pwrite(disk_file.fileno(), os.urandom(2 * MIB), 8 * KIB)
    for disk in disks:
        cluster.start_process(disk["server"])


def accept_salvage(cluster, disk):
    command = ["disk", "accept-salvage", disk["id"]]
    wait_until(lambda: cluster.run(*command, expected_status=None).returncode == 0, "a salvage")


def salvage_two_members(cluster):
    """Returns the contents of a trimmed volume, the two salvaged disks, and the offline one."""
    contents = create_filled_volume(cluster, "scans", MIB)
    contents = change_volume(cluster, "scans", contents, [], (0,))
    *salvaged, absent = cluster.list_disks()
    restart_without_journals(cluster, salvaged)
    cluster.wait_for_disk_state(absent["id"], "offline")
    wait_until(lambda: str(cluster.get_status()["checks"]).count("'salvaged_disk'") == 2,
               "two salvaged disks")
    return contents, salvaged, absent


def lose_first_extent(cluster):
    """Returns the ranges whose loss has been accepted."""
    disk_ids = cluster.locate_block("scans", 0)["disks"]
    cluster.kill_processes(*(cluster.get_disk(disk_id)["server"] for disk_id in disk_ids))
    for disk_id in disk_ids:
        cluster.wait_for_disk_state(disk_id, "offline")
    cluster.run("disk", "fail", "--force", *disk_ids)
    return cluster.run_json("volume", "accept-loss", "scans")


def test_revert_that_a_loss_has_interrupted_reverts_the_other_ranges(start_cluster):
    cluster = start_cluster(disks_per_server=1)
    expected = bytearray(create_filled_volume(cluster, "scans", 16 * MIB))
    cluster.run("snapshot", "create", "scans/good")
    change_volume(cluster, "scans", expected, list(range(0, 256, 2)))
    interrupt_transfer(cluster, "scans", "volume", "revert", "scans", "good")
    for lost in lose_first_extent(cluster):
        expected[lost["offset"]:lost["offset"] + lost["length"]] = bytes(lost["length"])
    assert "can be used again" in get_error(cluster, "volume", "revert", "scans", "good")
    assert_contents(cluster.connect("scans"), bytes(expected))


def test_forced_promotion_reports_a_damaged_snapshot(start_cluster):
    cluster = start_cluster(disks_per_server=1)
    create_filled_volume(cluster, "scans", MIB)
    cluster.run("mirror", "demote", "scans")
    lose_first_extent(cluster)
    assert "only outside" in get_error(cluster, "mirror", "promote", "scans", "--force")
    assert cluster.run_json("mirror", "status", "scans")[0]["role"] == "primary"


def test_secondary_that_has_lost_an_extent_is_promoted_only_after_another_pull(start_cluster):
    first, second = start_cluster(**SMALL_CLUSTER), start_cluster(disks_per_server=1)
    contents = create_filled_volume(first, "scans", MIB)
    first.run("mirror", "demote", "scans")
    second.run("mirror", "start", "scans", "--from", first.path)
    wait_for_pull(second, "scans", first.run_json("snapshot", "list")[-1]["name"])
    lose_first_extent(second)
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
    disks = cluster.list_disks()
    restart_without_journals(cluster, disks)
    accept_salvage(cluster, disks[0])
    assert [row["state"] for row in cluster.run_json("snapshot", "list")] == ["damaged"] * 2
    with pytest.raises(nbd.Error, match="Input/output error"):
        connect_snapshot(cluster, "scans/trimmed").pread(BLOCK_SIZE, 0)
    head = cluster.connect("scans").pread(MIB, 0)
    assert head[BLOCK_SIZE:] == contents[BLOCK_SIZE:]
    cluster.run("snapshot", "create", "scans/salvaged")
    assert_contents(connect_snapshot(cluster, "scans/salvaged"), head)


def test_salvage_is_not_accepted_while_an_intact_member_is_offline(start_cluster):
    cluster = start_cluster(disks_per_server=1, servers=3, racks=3)
    contents, salvaged, absent = salvage_two_members(cluster)
    refusal = get_error(cluster, "disk", "accept-salvage", salvaged[0]["id"])
    assert f"{absent['id']} is absent" in refusal
    cluster.start_process(absent["server"])
    assert_contents(cluster.connect("scans"), contents)


def test_snapshot_is_unchanged_by_a_failed_member_that_returns_after_a_salvage(start_cluster):
    cluster = start_cluster(disks_per_server=1, servers=3, racks=3)
    _, salvaged, absent = salvage_two_members(cluster)
    cluster.run("disk", "fail", "--force", absent["id"])
    accept_salvage(cluster, salvaged[0])
    cluster.run("snapshot", "create", "scans/later")
    expected = connect_snapshot(cluster, "scans/later").pread(BLOCK_SIZE, 0)
    cluster.start_process(absent["server"])
    command = ["disk", "add", "--server", absent["server"], "--path", absent["path"]]
    wait_until(lambda: cluster.run(*command, expected_status=None).returncode == 0, "its return")
    wait_until(lambda: cluster.get_status()["min_copies"] == 3, "min_copies=3")
    # Each read must then ask the returned member.
    cluster.kill_processes(salvaged[0]["server"])
    assert connect_snapshot(cluster, "scans/later").pread(BLOCK_SIZE, 0) == expected
