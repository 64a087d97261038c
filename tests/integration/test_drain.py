"""Drains under client load, and the operator commands that control them."""

import os
import time

import pytest
from history.nbd_client import COMMAND_READ, NbdClient, parse_uri

from background import move_block, require_two_copies, set_disk_latency, wait_for_move
from harness.cluster import BLOCK_SIZE, MIB
from harness.polling import DEFAULT_TIMEOUT, wait_until
from recorded_load import RecordedVolume, record_load
from volume_data import (
    assert_contents, assert_three_copies, create_filled_volume, get_used_bytes,
    wait_for_all_controllers,
)

# A disk with failing telemetry must start to drain within this many seconds.
FLAG_TIMEOUT = 10


def get_first_disk(cluster, volume="ordinary"):
    return cluster.locate_block(volume, 0)["disks"][0]


def list_extent_disks(cluster, volume, size):
    """Returns the disks of each 1 MiB extent."""
    indexes = range(0, size // BLOCK_SIZE, MIB // BLOCK_SIZE)
    return [set(cluster.locate_block(volume, index)["disks"]) for index in indexes]


def test_degraded_telemetry_starts_a_drain_and_clients_see_no_error(cluster):
    with record_load(cluster), require_two_copies(cluster):
        disk_id = get_first_disk(cluster)
        risk_before, status_before = cluster.get_disk(disk_id)["risk"], cluster.get_status()
        cluster.run("sim", "degrade", disk_id)
        wait_until(lambda: cluster.get_disk(disk_id)["state"] != "active", "a drain", FLAG_TIMEOUT)
        cluster.wait_for_disk_state(disk_id, "drained")
        assert 0 <= risk_before < cluster.get_disk(disk_id)["risk"] <= 1
        for volume in ("ordinary", "shared"):
            assert not any(disk_id in ids for ids in list_extent_disks(cluster, volume, 12 * MIB))
        for counter in ("cutovers_total", "blocks_moved_total"):
            wait_until(lambda: cluster.get_status()[counter] > status_before[counter], counter)
        wait_until(lambda: cluster.get_disk(disk_id)["used_bytes"] == 0, "used_bytes=0")
        others = [disk for disk in cluster.list_disks() if disk["id"] != disk_id]
        assert {disk["state"] for disk in others} == {"active"}
        cluster.run("sim", "fail", disk_id)
        assert cluster.get_status()["min_copies"] == 3


def test_hot_block_survives_100_moves(start_cluster):
    cluster = start_cluster(extent_size="64KiB", disks_per_server=1)
    volume = RecordedVolume(cluster, "hot", BLOCK_SIZE, shared=True)
    volume.write_all_blocks()
    recordings = [
        volume.start_recording([0, 1, 0, 1], [], "--write-fraction=1", "--rate=125"),
        volume.start_recording([], [0, 1], "--rate=250"),
    ]
    try:
        with require_two_copies(cluster):
            for move_index in range(100):
                record_count = recordings[0].count_records()
                disk_id = cluster.locate_block("hot", 0)["disks"][move_index % 3]
                move_block(cluster, "hot", 0, disk_id)
                wait_until(lambda: recordings[0].count_records() > record_count, "a write")
    finally:
        for recording in recordings:
            recording.request_stop()
        for recording in recordings:
            recording.wait_for_exit()
    assert_three_copies(cluster)
    volume.read_all_blocks()
    volume.assert_valid_history()


@pytest.mark.parametrize("shared", [False, True], ids=["ordinary", "shared"])
def test_gateway_paused_across_moves_reads_current_data(cluster, shared):
    cluster.create_volume("volume", MIB, shared)
    writer = cluster.connect("volume")
    reader = NbdClient(parse_uri(cluster.get_uri("volume", gateway=1)), DEFAULT_TIMEOUT)
    contents = os.urandom(BLOCK_SIZE)
    writer.pwrite(contents, 0)
    assert reader.read_range(0, BLOCK_SIZE) == contents
    cluster.pause_processes("gateway-1")
    original_disks = cluster.locate_block("volume", 0)["disks"]
    for disk_id in original_disks:
        cluster.run("disk", "drain", disk_id, "--wait")
        contents = os.urandom(BLOCK_SIZE)
        writer.pwrite(contents, 0)
    assert not set(original_disks) & set(cluster.locate_block("volume", 0)["disks"])
    # The request is already queued when the gateway resumes with its stale map entry.
    reader.send_request(COMMAND_READ, 0, BLOCK_SIZE)
    cluster.resume_processes("gateway-1")
    assert reader.receive_reply(BLOCK_SIZE) == contents
    if shared:
        contents = os.urandom(BLOCK_SIZE)
        reader.write_range(0, contents)
        assert_contents(writer, contents)


def test_gateway_paused_before_first_write_does_not_read_zeros(cluster):
    cluster.create_volume("volume", MIB)
    reader = cluster.connect("volume", gateway=1)
    assert_contents(reader, bytes(MIB))
    cluster.pause_processes("gateway-1")
    contents = os.urandom(MIB)
    cluster.connect("volume").pwrite(contents, 0)
    cluster.run("disk", "drain", *cluster.locate_block("volume", 0)["disks"], "--wait")
    cluster.resume_processes("gateway-1")
    assert_contents(reader, contents)


def test_draining_disk_dies_halfway(cluster):
    with record_load(cluster, volume_size=32 * MIB), require_two_copies(cluster):
        disk_id = max(cluster.list_disks(), key=lambda disk: disk["used_bytes"])["id"]
        set_disk_latency(cluster, "100ms")
        cluster.run("disk", "drain", disk_id)
        wait_for_move(cluster)
        assert cluster.get_disk(disk_id)["state"] == "draining"
        cluster.run("sim", "fail", disk_id)
        cluster.wait_for_disk_state(disk_id, "failed")
        set_disk_latency(cluster, "0ms")
        cluster.wait_until_healthy()
        cluster.run("disk", "remove", disk_id)
        assert disk_id not in cluster.list_disk_ids()


def test_drain_cancelled_20_times_leaks_no_space(cluster):
    volume_size = 12 * MIB
    with record_load(cluster, volume_size) as load, require_two_copies(cluster):
        wait_for_all_controllers(cluster, lambda client: get_used_bytes(client) >= 6 * volume_size,
                                 "used_bytes of 3 copies")
        used_before = get_used_bytes(cluster)
        set_disk_latency(cluster, "50ms")
        for _ in range(20):
            disk_id = get_first_disk(cluster)
            cluster.run("disk", "drain", disk_id)
            wait_until(
                lambda: cluster.locate_block("ordinary", 0)["moving"]
                or disk_id not in cluster.locate_block("ordinary", 0)["disks"],
                "a move of block 0", interval=0.01,
            )
            cluster.run("disk", "undrain", disk_id)
            assert cluster.get_disk(disk_id)["state"] == "active"
            cluster.wait_until_healthy()
        set_disk_latency(cluster, "0ms")
        load.wait_for_progress()
        wait_until(lambda: get_used_bytes(cluster) < used_before + MIB, f"{used_before=}")
        cluster.run("disk", "drain", get_first_disk(cluster), "--wait")


def test_paused_evacuation_holds_planned_moves_but_not_writes_or_repair(cluster):
    with record_load(cluster) as load:
        cluster.run("evacuation", "pause")
        location = cluster.locate_block("ordinary", 0)
        flagged_ids = location["disks"][:2]
        cluster.run("sim", "degrade", *flagged_ids)
        for disk_id in flagged_ids:
            cluster.wait_for_disk_state(disk_id, "draining")
        load.wait_for_progress(200)
        assert cluster.locate_block("ordinary", 0) == location
        extents = [
            disks for volume in ("ordinary", "shared")
            for disks in list_extent_disks(cluster, volume, 12 * MIB)
        ]
        at_risk_count = sum(disks >= set(flagged_ids) for disks in extents)
        assert cluster.get_status()["extents_at_risk"] == at_risk_count
        assert {cluster.get_disk(disk_id)["state"] for disk_id in flagged_ids} == {"draining"}

        failed_id = location["disks"][2]
        cluster.run("sim", "fail", failed_id)
        cluster.wait_for_disk_state(failed_id, "failed")
        wait_until(lambda: failed_id not in cluster.locate_block("ordinary", 0)["disks"], "repair")
        wait_until(lambda: cluster.get_status()["min_copies"] == 3, "min_copies=3")

        cluster.run("evacuation", "resume")
        for disk_id in flagged_ids:
            cluster.wait_for_disk_state(disk_id, "drained")
        assert cluster.get_status()["extents_at_risk"] == 0


def test_undrain_outranks_the_risk_score_until_telemetry_gets_worse(cluster):
    create_filled_volume(cluster, "volume", 4 * MIB)
    disk_id = get_first_disk(cluster, "volume")
    cluster.run("sim", "degrade", disk_id)
    cluster.wait_for_disk_state(disk_id, "drained")
    risk_at_undrain = cluster.get_disk(disk_id)["risk"]
    cluster.run("disk", "undrain", disk_id)
    deadline = time.monotonic() + FLAG_TIMEOUT
    while time.monotonic() < deadline:
        disk = cluster.get_disk(disk_id)
        assert disk["state"] == "active" or disk["risk"] > risk_at_undrain, disk
        time.sleep(0.2)


def test_heal_ends_bad_telemetry(cluster):
    disk_id = cluster.list_disk_ids()[0]
    cluster.run("sim", "degrade", disk_id)
    cluster.wait_for_disk_state(disk_id, "draining", "drained")
    degraded_risk = cluster.get_disk(disk_id)["risk"]
    cluster.run("sim", "heal", disk_id)
    wait_until(lambda: cluster.get_disk(disk_id)["risk"] < degraded_risk, "a lower risk")


def test_remove_refuses_a_disk_that_holds_a_copy(cluster):
    contents = create_filled_volume(cluster, "volume", 4 * MIB)
    disk_id = get_first_disk(cluster, "volume")
    assert disk_id in cluster.run("disk", "remove", disk_id, expected_status=1).stderr
    cluster.run("evacuation", "pause")
    cluster.run("disk", "drain", disk_id)
    cluster.run("disk", "remove", disk_id, expected_status=1)
    cluster.run("evacuation", "resume")
    cluster.run("disk", "drain", disk_id, "--wait")
    assert cluster.get_disk(disk_id)["state"] == "drained"
    cluster.run("disk", "remove", disk_id)
    assert disk_id not in cluster.list_disk_ids()
    assert_three_copies(cluster)
    assert_contents(cluster.connect("volume"), contents)


def test_copies_stay_on_distinct_servers_and_racks_after_a_drain(start_cluster):
    cluster = start_cluster(racks=3)
    create_filled_volume(cluster, "volume", 16 * MIB)
    disks = {disk["id"]: disk for disk in cluster.list_disks()}

    def assert_distinct_racks():
        for disk_ids in list_extent_disks(cluster, "volume", 16 * MIB):
            for key in ("server", "rack"):
                assert len({disks[disk_id][key] for disk_id in disk_ids}) == 3

    assert_distinct_racks()
    cluster.run("disk", "drain", *cluster.locate_block("volume", 0)["disks"], "--wait")
    assert_distinct_racks()


@pytest.mark.parametrize("disk_model", ["ssd", "hdd", "nearline"])
def test_drain_under_load_with_disk_model(start_cluster, disk_model):
    cluster = start_cluster(disk_model=disk_model)
    with record_load(cluster, volume_size=4 * MIB), require_two_copies(cluster):
        move_block(cluster, "ordinary", 0, get_first_disk(cluster))
