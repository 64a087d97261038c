"""The scheduling of planned moves: dry runs, their order, blocked moves and rebalancing."""

import time

from background import require_two_copies
from harness.cluster import BLOCK_SIZE, MIB
from harness.polling import wait_until
from recorded_load import record_load
from volume_data import (
    assert_contents, assert_three_copies, create_filled_volume, get_used_bytes,
    wait_for_all_controllers,
)

# Longer than the time for which the fleet must be idle before rebalancing starts.
IDLE_SECONDS = 17
PLANNED_FILL_LIMIT = 0.82


def list_extent_disks(cluster, extent_count):
    indexes = range(0, extent_count * MIB // BLOCK_SIZE, MIB // BLOCK_SIZE)
    return [set(cluster.locate_block("volume", index)["disks"]) for index in indexes]


def create_volume_with_usage(cluster, size):
    """Returns the contents once the heartbeats have reported them."""
    contents = create_filled_volume(cluster, "volume", size)
    wait_until(lambda: get_used_bytes(cluster) == 3 * size, f"used_bytes={3 * size}")
    return contents


def test_plan_predicts_a_drain_and_changes_nothing(cluster):
    assert "No disk is flagged" in cluster.run("evacuation", "plan").stdout
    create_volume_with_usage(cluster, 24 * MIB)
    disk_ids = cluster.locate_block("volume", 0)["disks"][:2]
    extents = list_extent_disks(cluster, 24)

    plan = cluster.run_json("evacuation", "plan", *disk_ids)
    assert plan["disks"] == disk_ids
    assert plan["extent_count"] == sum(bool(disks & set(disk_ids)) for disks in extents)
    assert plan["extents_at_risk"] == sum(disks >= set(disk_ids) for disks in extents)
    assert plan["bytes"] == sum(target["bytes"] for target in plan["targets"])
    assert not {target["id"] for target in plan["targets"]} & set(disk_ids)
    assert (plan["extents_blocked"], plan["shortfall_bytes"]) == (0, 0)
    assert plan["estimated_seconds"] > 0
    assert "TARGET" in cluster.run("evacuation", "plan", *disk_ids).stdout
    assert "disk-99" in cluster.run("evacuation", "plan", "disk-99", expected_status=1).stderr
    assert {disk["state"] for disk in cluster.list_disks()} == {"active"}
    assert list_extent_disks(cluster, 24) == extents

    cluster.run("disk", "drain", *disk_ids, "--wait")
    assert cluster.get_status()["blocks_moved_total"] * BLOCK_SIZE == plan["bytes"]


def test_blocked_drain_matches_the_plan_and_resumes_with_the_stated_capacity(start_cluster):
    cluster = start_cluster(servers=5, racks=5, disks_per_server=1, disk_size="128MiB")
    contents = create_volume_with_usage(cluster, 170 * MIB)
    flagged = cluster.list_disks()[0]
    plan = cluster.run_json("evacuation", "plan", flagged["id"])
    assert 0 < plan["extents_blocked"] < plan["extent_count"]

    cluster.run("disk", "drain", flagged["id"])
    expected = {"moves_active": 0, "extents_blocked": plan["extents_blocked"]}
    wait_for_all_controllers(
        cluster, lambda client: expected.items() <= client.get_status().items(), f"{expected=}")
    status = cluster.get_status()
    assert status["blocked_bytes"] == plan["shortfall_bytes"] > 64 * MIB
    assert "room" in status["blocked_reason"]
    for disk in cluster.list_disks():
        assert disk["used_bytes"] <= PLANNED_FILL_LIMIT * disk["capacity_bytes"]

    size = f"{status['blocked_bytes'] // MIB + 1}MiB"
    cluster.run("disk", "add", "--server", flagged["server"], "--size", size)
    cluster.wait_for_disk_state(flagged["id"], "drained")
    assert_contents(cluster.connect("volume"), contents)


def test_scarce_space_goes_to_three_flagged_copies_before_two_before_one(start_cluster):
    cluster = start_cluster(servers=5, racks=5, disks_per_server=1)
    create_volume_with_usage(cluster, 80 * MIB)
    extents = list_extent_disks(cluster, 80)
    flagged_ids = extents[0]
    counts_before = [len(disks & flagged_ids) for disks in extents]
    cluster.run("disk", "drain", *flagged_ids)

    def is_blocked():
        status = cluster.get_status()
        return status["extents_blocked"] == 80 and status["moves_active"] == 0

    wait_until(is_blocked, "extents_blocked=80")
    counts = [len(disks & flagged_ids) for disks in list_extent_disks(cluster, 80)]
    # The two unflagged disks have room for eight copies.
    assert sum(counts_before) - sum(counts) == 8
    moved_counts = {before for before, after in zip(counts_before, counts) if after < before}
    waiting_counts = {before for before, after in zip(counts_before, counts) if after == before}
    assert min(moved_counts) >= max(waiting_counts)


def test_rebalancing_fills_a_new_disk_and_then_stops(start_cluster):
    cluster = start_cluster(servers=6, racks=6, disks_per_server=1)
    contents = create_volume_with_usage(cluster, 24 * MIB)
    with record_load(cluster), require_two_copies(cluster):
        cluster.run("evacuation", "pause")
        new_id = cluster.run("disk", "add", "--server", "storage-0").stdout.strip()
        time.sleep(IDLE_SECONDS)
        assert cluster.get_disk(new_id)["extent_count"] == 0
        cluster.run("evacuation", "resume")

        def is_level():
            used = [disk["used_bytes"] for disk in cluster.list_disks()]
            return max(used) - min(used) <= 12 * MIB

        wait_until(is_level, "level disks")

        def has_stopped():
            cutover_count = cluster.get_status()["cutovers_total"]
            time.sleep(3)
            return cluster.get_status()["cutovers_total"] == cutover_count

        wait_until(has_stopped, "the end of rebalancing")
        # Moving extents back and forth would take more cutovers.
        extent_count = cluster.get_disk(new_id)["extent_count"]
        assert cluster.get_status()["cutovers_total"] <= 2 * extent_count
    assert_three_copies(cluster)
    assert_contents(cluster.connect("volume"), contents)
