"""Dead, slow, failing, corrupt and swapped disks."""

import os
import time

import nbd
import pytest
from history.records import Outcome

from background import require_two_copies, set_disk_latency
from data_directories import damage_stored_copy, find_stored_copies, list_disk_files
from harness.cluster import BLOCK_SIZE, MIB
from harness.polling import wait_until
from recorded_load import record_load, record_load_during_drains
from volume_data import (
    assert_contents, assert_three_copies, create_filled_volume, get_used_bytes,
    wait_for_all_controllers, wait_for_repair,
)


def damage_copies(cluster, contents, copy_count):
    """Damages `copy_count` copies of the first block of `contents`. Returns their disks' ids."""
    copies = find_stored_copies(cluster, contents)
    assert len(copies) == 3
    disk_ids = {disk["path"]: disk["id"] for disk in cluster.list_disks()}
    paths = list(copies)[:copy_count]
    for path in paths:
        damage_stored_copy(path, copies[path])
    return [disk_ids[str(path)] for path in paths]


def start_slow_move(cluster, disk_id):
    set_disk_latency(cluster, "150ms")
    cluster.run("disk", "drain", disk_id)
    wait_until(lambda: cluster.locate_block("ordinary", 0)["moving"], "moving", interval=0.01)


def test_dead_disk_is_repaired_and_stays_dead(cluster):
    with record_load_during_drains(cluster) as load:
        disk = cluster.get_disk(cluster.locate_block("ordinary", 0)["disks"][0])
        cluster.run("sim", "fail", disk["id"])
        cluster.wait_for_disk_state(disk["id"], "failed")
        cluster.run("sim", "heal", disk["id"], expected_status=None)
        load.wait_for_progress()
        wait_until(lambda: cluster.get_status()["min_copies"] == 3, "min_copies=3")
        cluster.kill_processes(disk["server"])
        cluster.start_process(disk["server"])
        load.wait_for_progress()
        assert cluster.get_disk(disk["id"])["state"] == "failed"


@pytest.mark.parametrize("failed_role", ["target", "source"])
def test_move_survives_death_of_disk(start_cluster, failed_role):
    # With four disks, the target is the one disk that holds no copy.
    cluster = start_cluster(servers=4, racks=4, disks_per_server=1, extent_size="4MiB")
    with record_load(cluster, volume_size=4 * MIB) as load, require_two_copies(cluster):
        wait_for_all_controllers(
            cluster, lambda client: get_used_bytes(client) >= 24 * MIB, "used_bytes of 3 copies")
        used_before = get_used_bytes(cluster)
        replica_ids = cluster.locate_block("ordinary", 0)["disks"]
        (target_id,) = set(cluster.list_disk_ids()) - set(replica_ids)
        dead_disk = cluster.get_disk(target_id if failed_role == "target" else replica_ids[1])
        start_slow_move(cluster, replica_ids[0])
        cluster.run("sim", "fail", dead_disk["id"])
        cluster.wait_for_disk_state(dead_disk["id"], "failed")
        set_disk_latency(cluster, "0ms")
        load.wait_for_progress()
        wait_until(lambda: cluster.get_status()["min_copies"] == 3, "min_copies=3")
        cluster.run("disk", "add", "--server", dead_disk["server"])
        cluster.wait_for_disk_state(replica_ids[0], "drained")
        wait_until(lambda: get_used_bytes(cluster) < used_before + MIB, f"{used_before=}")
        cluster.run("disk", "remove", dead_disk["id"], replica_ids[0])


@pytest.mark.parametrize("during_move", [False, True], ids=["at_rest", "during_move"])
def test_two_replicas_lost_at_once_lose_no_acknowledged_write(cluster, during_move):
    with record_load(cluster, allowed_failure=Outcome.ERROR):
        replica_ids = cluster.locate_block("ordinary", 0)["disks"]
        if during_move:
            start_slow_move(cluster, replica_ids[0])
        cluster.run("sim", "fail", *replica_ids[1:])
        for disk_id in replica_ids[1:]:
            cluster.wait_for_disk_state(disk_id, "failed")
        set_disk_latency(cluster, "0ms")


@pytest.mark.parametrize("probability", [0.3, 1])
@pytest.mark.parametrize("flag", ["--read-rate", "--write-rate", "--corrupt-rate"])
def test_disk_errors_are_hidden_from_clients_and_raise_the_risk(cluster, flag, probability):
    with record_load(cluster) as load:
        disk = max(cluster.list_disks(), key=lambda disk: disk["used_bytes"])
        cluster.run("sim", "errors", disk["id"], flag, probability)
        load.wait_for_progress(100)
        for volume in load.volumes:
            volume.read_all_blocks()

        def is_reported():
            current = cluster.get_disk(disk["id"])
            return current["risk"] > disk["risk"] or current["state"] == "failed"

        wait_until(is_reported, f"a risk above {disk['risk']} for disk {disk['id']}")
        cluster.run("sim", "heal", disk["id"])
        wait_for_repair(cluster, disk["id"])


def test_drain_does_not_copy_corrupt_data(cluster):
    contents = create_filled_volume(cluster, "volume", 16 * MIB)
    draining_id, *peer_ids = cluster.locate_block("volume", 0)["disks"]
    cluster.run("sim", "errors", *peer_ids, "--corrupt-rate", 1)
    cluster.run("disk", "drain", draining_id, "--wait")
    cluster.run("sim", "fail", draining_id, *peer_ids)
    assert_contents(cluster.connect("volume", gateway=1), contents[:MIB])


def test_corrupt_rate_damages_stored_data(start_cluster):
    cluster = start_cluster(servers=3, racks=3, disks_per_server=1, plaintext_disks="true")
    create_filled_volume(cluster, "volume", MIB)
    disk_id, contents = cluster.list_disk_ids()[0], os.urandom(MIB)
    (path,) = list_disk_files(cluster, cluster.get_disk(disk_id)["server"])
    cluster.run("sim", "errors", disk_id, "--corrupt-rate", 1)
    handle = cluster.connect("volume")
    blocks = [contents[offset:offset + BLOCK_SIZE] for offset in range(0, MIB, BLOCK_SIZE)]
    # Each device write gets one wrong byte, which is in the slot's header in 1 of 17 cases.
    for index, block in enumerate(blocks):
        handle.pwrite(block, index * BLOCK_SIZE)
    stored = path.read_bytes()
    assert not all(block in stored for block in blocks)
    assert_contents(handle, contents)


def test_two_damaged_copies_are_never_served_and_are_repaired(start_cluster):
    cluster = start_cluster(plaintext_disks="true")
    contents = create_filled_volume(cluster, "volume", MIB)
    damaged_ids = damage_copies(cluster, contents, 2)
    for gateway in (0, 1):
        handle = cluster.connect("volume", gateway)
        for _ in range(20):
            assert_contents(handle, contents[:BLOCK_SIZE])
    wait_for_repair(cluster, *damaged_ids)
    assert len(find_stored_copies(cluster, contents)) >= 3


def test_scrubber_repairs_a_block_that_nobody_reads(start_cluster):
    cluster = start_cluster(plaintext_disks="true")
    contents = create_filled_volume(cluster, "volume", MIB)
    damage_copies(cluster, contents, 1)
    cluster.run("settings", "set", "--scrub-period", "5s")
    wait_until(lambda: len(find_stored_copies(cluster, contents)) >= 3, "3 copies", interval=2)
    assert_three_copies(cluster)


def test_block_without_an_intact_copy_fails_reads_and_fsck_until_rewritten(start_cluster):
    cluster = start_cluster(plaintext_disks="true")
    contents = create_filled_volume(cluster, "volume", MIB)
    damage_copies(cluster, contents, 3)
    handle = cluster.connect("volume", gateway=1)
    with pytest.raises(nbd.Error) as error:
        handle.pread(BLOCK_SIZE, 0)
    assert error.value.errno == "EIO"
    assert_contents(handle, contents[BLOCK_SIZE:], BLOCK_SIZE)
    report = cluster.run_json("fsck", expected_status=1)
    assert report["errors"] and report["min_copies"] == 0
    wait_until(lambda: cluster.get_status()["min_copies"] == 0, "min_copies=0")
    handle.pwrite(contents[:BLOCK_SIZE], 0)
    assert_contents(handle, contents)
    assert_three_copies(cluster)


def test_block_without_an_intact_copy_moves_with_its_extent_and_stays_an_error(start_cluster):
    cluster = start_cluster(plaintext_disks="true")
    contents = create_filled_volume(cluster, "volume", MIB)
    original_ids = cluster.locate_block("volume", 0)["disks"]
    damage_copies(cluster, contents, 3)
    cluster.run("disk", "drain", *original_ids)
    wait_until(lambda: cluster.get_status()["extents_blocked"] > 0, "a blocked drain")
    cluster.run("disk", "accept-loss", *original_ids)
    for disk_id in original_ids:
        cluster.wait_for_disk_state(disk_id, "drained")
    cluster.stop_all()
    cluster.start_all()
    assert not set(cluster.locate_block("volume", 0)["disks"]) & set(original_ids)
    handle = cluster.connect("volume", gateway=1)
    assert_contents(handle, contents[BLOCK_SIZE:], BLOCK_SIZE)
    for request in (lambda: handle.pread(512, 0), lambda: handle.pwrite(contents[:512], 0)):
        with pytest.raises(nbd.Error) as error:
            request()
        assert error.value.errno == "EIO"
    report = cluster.run_json("fsck", expected_status=1)
    assert report["min_copies"] == 0
    assert ["block=0:" in error for error in report["errors"]] == [True] * 3
    handle.pwrite(contents[:BLOCK_SIZE], 0)
    assert_contents(handle, contents)
    assert_three_copies(cluster)


def test_slow_disk_is_taken_off_the_write_path(cluster):
    with record_load(cluster) as load, require_two_copies(cluster):
        disk_id = cluster.locate_block("ordinary", 0)["disks"][0]
        # Longer than the timeout of the clients, which fail if a write waits for this disk.
        cluster.run("sim", "slow", disk_id, "--latency", "70s")
        load.wait_for_progress(100)
        load.ordinary.write_all_blocks()
        location = cluster.locate_block("ordinary", 0)
        assert location["moving"] or disk_id not in location["disks"]
        cluster.run("sim", "fail", disk_id)


def test_slow_adds_latency_until_it_is_removed(start_cluster):
    cluster = start_cluster(servers=3, racks=3, disks_per_server=1)
    contents = create_filled_volume(cluster, "volume", MIB)
    handle = cluster.connect("volume", gateway=1)
    for removal in (["slow", "--latency", "0ms"], ["heal"]):
        set_disk_latency(cluster, "100ms")
        start_time = time.monotonic()
        handle.pwrite(contents[:BLOCK_SIZE], 0)
        assert time.monotonic() - start_time >= 0.1
        cluster.run("sim", *removal, *cluster.list_disk_ids())

        def is_write_faster_than_latency():
            start_time = time.monotonic()
            handle.pwrite(contents[:BLOCK_SIZE], 0)
            return time.monotonic() - start_time < 0.1

        wait_until(is_write_faster_than_latency, "a write without the injected latency")


def rotate_files(paths):
    temporary_path = paths[0].with_name("rotated")
    for source, destination in zip(paths + [temporary_path], [temporary_path] + paths):
        source.rename(destination)


@pytest.mark.parametrize("between", ["slots", "servers"])
def test_swapped_disks_are_recognised_or_refused_but_never_reformatted(cluster, between):
    """Every disk is moved, so that no intact replica can hide a reformatted disk."""
    contents = create_filled_volume(cluster, "volume", 16 * MIB)
    disk_ids = set(cluster.list_disk_ids())
    cluster.stop_all()
    groups = [list_disk_files(cluster, name) for name in cluster.list_process_names("storage")]
    assert [len(paths) for paths in groups] == [2] * 6
    if between == "servers":
        groups = [list(paths) for paths in zip(*groups)]
    for paths in groups:
        rotate_files(paths)
    result = cluster.run("cluster", "up", expected_status=None)
    if result.returncode != 0:
        assert result.returncode == 1 and result.stderr
        cluster.stop_all()
        for paths in groups:
            rotate_files(paths[::-1])
    cluster.start_all()
    if between == "servers" and result.returncode == 0:
        # Without serial numbers, all three disks of each extent can be old clones.
        assert cluster.get_status()["min_copies"] == 0
        assert "salvaged_disk" in [check["code"] for check in cluster.get_status()["checks"]]
        cluster.run("disk", "accept-salvage", *disk_ids)
    assert_contents(cluster.connect("volume"), contents)
    assert set(cluster.list_disk_ids()) == disk_ids
    assert_three_copies(cluster)


def test_moderately_slow_disk_leaves_the_write_set(start_cluster):
    cluster = start_cluster(grace_period="10m")
    cluster.create_volume("volume", MIB)
    handle = cluster.connect("volume")
    slow_disk = cluster.locate_block("volume", 0)["disks"][0]
    cluster.run("sim", "slow", slow_disk, "--latency", "150ms")

    def has_left_write_set():
        handle.pwrite(os.urandom(BLOCK_SIZE), 0)
        location = cluster.locate_block("volume", 0)
        return slow_disk not in location["next_disks" if location["moving"] else "disks"]

    wait_until(has_left_write_set, f"a write set without {slow_disk}")
