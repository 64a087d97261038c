"""Full clusters, reuse of space, and drains without a safe target."""

import os

import nbd
import pytest

from background import require_two_copies
from harness.cluster import BLOCK_SIZE, MIB
from harness.polling import wait_until
from recorded_load import record_load
from volume_data import (
    assert_contents, assert_intact_copies, assert_three_copies, get_used_bytes,
    wait_for_all_controllers,
)


def fill_until_error(cluster, name):
    """Writes a thin volume larger than the cluster; returns the acknowledged contents."""
    capacity = sum(disk["capacity_bytes"] for disk in cluster.list_disks())
    cluster.create_volume(name, (capacity // 2 // MIB + 1) * MIB)
    handle, contents = cluster.connect(name), bytearray()
    with pytest.raises(nbd.Error) as error:
        while len(contents) < handle.get_size():
            block = os.urandom(BLOCK_SIZE)
            handle.pwrite(block, len(contents))
            contents += block
    assert error.value.errno == "ENOSPC"
    assert 3 * len(contents) >= 0.85 * capacity
    return contents


def assert_full_with_three_copies(cluster):
    def is_only_full():
        status = cluster.get_status()
        codes = {check["code"] for check in status["checks"] if check["severity"] != "info"}
        return codes - {"shared_rack"} == {"cluster_full"} and status["moves_active"] == 0

    wait_until(is_only_full, "the check cluster_full and moves_active=0")
    assert_intact_copies(cluster)


@pytest.mark.parametrize("server_count", [3, 5])
def test_full_cluster_refuses_new_blocks_and_loses_nothing(start_cluster, server_count):
    cluster = start_cluster(servers=server_count, racks=server_count, disks_per_server=1)
    contents = fill_until_error(cluster, "volume")
    handle = cluster.connect("volume")
    assert_contents(handle, contents)
    for offset in range(0, len(contents), MIB):
        contents[offset:offset + BLOCK_SIZE] = block = os.urandom(BLOCK_SIZE)
        handle.pwrite(block, offset)
    assert_contents(cluster.connect("volume", gateway=1), contents)
    assert_full_with_three_copies(cluster)
    for disk in cluster.list_disks():
        assert disk["state"] == "active" and disk["used_bytes"] <= disk["capacity_bytes"]


def test_space_of_a_deleted_volume_is_reused_and_reads_as_zeros(start_cluster):
    cluster = start_cluster(servers=3, racks=3, disks_per_server=1)
    fill_until_error(cluster, "volume")
    cluster.run("volume", "delete", "volume", "--force", "--purge")
    wait_until(lambda: get_used_bytes(cluster) == 0, "used_bytes=0")
    expected = bytearray(48 * MIB)
    cluster.create_volume("volume", len(expected))
    handle = cluster.connect("volume")
    assert_contents(handle, expected)
    for offset in range(4096, len(expected), 3 * BLOCK_SIZE):
        expected[offset:offset + 4096] = sector = os.urandom(4096)
        handle.pwrite(sector, offset)
    assert_contents(handle, expected)
    cluster.stop_all()
    cluster.start_all()
    assert_contents(cluster.connect("volume"), expected)


def test_drain_without_a_target_is_blocked_until_a_disk_is_added(start_cluster):
    cluster = start_cluster(servers=3, racks=3, disks_per_server=1)
    with record_load(cluster) as load, require_two_copies(cluster):
        disk = cluster.list_disks()[0]
        cluster.run("disk", "drain", disk["id"])
        wait_until(lambda: cluster.get_status()["extents_blocked"] == 24, "extents_blocked=24")
        location = cluster.locate_block("ordinary", 0)
        load.wait_for_progress(100)
        status = cluster.get_status()
        assert status["health"] != "ok" and status["min_copies"] == 3
        assert cluster.get_disk(disk["id"])["state"] == "draining"
        assert cluster.locate_block("ordinary", 0) == location

        new_id = cluster.run("disk", "add", "--server", disk["server"]).stdout.strip()
        cluster.wait_for_disk_state(disk["id"], "drained")
        assert cluster.get_disk(new_id)["server"] == disk["server"]
        assert new_id in cluster.locate_block("ordinary", 0)["disks"]


def test_scarce_targets_go_to_riskiest_extents_and_repair_accepts_a_flagged_disk(start_cluster):
    cluster = start_cluster(servers=4, racks=4, disks_per_server=1)
    with record_load(cluster) as load, require_two_copies(cluster):
        first, second = cluster.list_disks()[:2]
        cluster.run("evacuation", "pause")
        cluster.run("disk", "drain", first["id"], second["id"])
        wait_until(lambda: cluster.get_status()["extents_at_risk"], "extents_at_risk > 0")
        cluster.run("evacuation", "resume")
        expected = {"extents_at_risk": 0, "extents_blocked": 24, "moves_active": 0}
        wait_until(lambda: expected.items() <= cluster.get_status().items(), f"{expected=}")
        load.wait_for_progress()

        cluster.run("sim", "fail", first["id"])
        cluster.wait_for_disk_state(first["id"], "failed")
        load.wait_for_progress()
        wait_until(lambda: cluster.get_status()["min_copies"] == 3, "min_copies=3")
        cluster.run("disk", "add", "--server", first["server"], "--size", "64MiB")
        cluster.wait_for_disk_state(second["id"], "drained")


def test_write_is_not_acknowledged_with_two_servers(start_cluster):
    cluster = start_cluster(servers=3, racks=3)
    cluster.create_volume("volume", MIB)
    handle, contents = cluster.connect("volume"), os.urandom(MIB)
    handle.pwrite(contents, 0)
    server = cluster.list_process_names("storage")[0]
    failed_ids = cluster.list_disk_ids(server)
    cluster.run("sim", "fail", *failed_ids)
    with pytest.raises(nbd.Error):
        handle.pwrite(os.urandom(BLOCK_SIZE), 0)
    assert_contents(handle, contents[BLOCK_SIZE:], BLOCK_SIZE)
    wait_for_all_controllers(
        cluster, lambda client: client.get_status()["min_copies"] == 2, "min_copies=2")
    assert cluster.get_status()["health"] != "ok"
    copy_id = (set(failed_ids) & set(cluster.locate_block("volume", 0)["disks"])).pop()
    cluster.run("disk", "remove", copy_id, expected_status=1)

    cluster.run("disk", "add", "--server", server)
    cluster.wait_until_healthy()
    handle.pwrite(contents, 0)
    assert_three_copies(cluster)
    assert_contents(cluster.connect("volume", gateway=1), contents)


def test_refused_writes_leave_no_stuck_move_when_racks_fill_unevenly(start_cluster):
    # Two of the four servers share a rack, so the other two are full while those are half empty.
    cluster = start_cluster(servers=4, racks=3)
    cluster.create_volume("volume", 512 * MIB)
    handle, data = cluster.connect("volume"), os.urandom(MIB)
    with pytest.raises(nbd.Error, match="ENOSPC"):
        for offset in range(0, 512 * MIB, MIB):
            handle.pwrite(data, offset)
    assert_full_with_three_copies(cluster)
