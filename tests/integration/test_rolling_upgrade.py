"""The runbook's rolling upgrade, under recorded load and during drains."""

import pytest

from background import drain_continuously, require_two_copies, set_disk_latency
from harness.cluster import MIB
from harness.polling import wait_until
from harness.programs import EVAC_BINARY
from recorded_load import record_load
from snapshot_data import change_volume, connect_snapshot, get_error
from upgrade_steps import FORMAT_4_BINARY, restart_process, use_previous_release
from volume_data import assert_contents, assert_three_copies, create_filled_volume
from write_logs import FLASH_OPTIONS, HARD_DISK_OPTIONS, overwrite_until_logged


@pytest.mark.parametrize("binary", [EVAC_BINARY, FORMAT_4_BINARY], ids=["same", "0.4"])
def test_clients_see_no_error_and_two_copies_remain(start_cluster, binary):
    with use_previous_release(binary):
        cluster = start_cluster(tls=True, servers=4, racks=4)
    with record_load(cluster) as load, require_two_copies(cluster), drain_continuously(cluster):
        for role in ("etcd", "controller", "storage"):
            for name in cluster.list_process_names(role):
                restart_process(cluster, name)
                load.wait_for_progress()
        load.stop_clients()
        for name in cluster.list_process_names("gateway"):
            restart_process(cluster, name)
        load.start_clients()
        load.wait_for_progress()
    assert_three_copies(cluster)


def try_writing_during_paused_move(cluster, handle, contents):
    """Drains a member of the first extent of "scans", pauses the move, and logs writes.

    Returns the id of that disk, or None if the move has completed before the pause."""
    disk_id, *other_ids = cluster.locate_block("scans", 0)["disks"]
    set_disk_latency(cluster, "300ms")
    cluster.run("disk", "drain", disk_id)
    wait_until(lambda: (location := cluster.locate_block("scans", 0))["moving"]
               or disk_id not in location["disks"], "the move", interval=0.01)
    cluster.run("evacuation", "pause")
    set_disk_latency(cluster, "0ms")
    if cluster.locate_block("scans", 0)["moving"]:
        servers = [cluster.get_disk(other_id)["server"] for other_id in other_ids]
        overwrite_until_logged(cluster, handle, contents, 16, servers)
    if cluster.locate_block("scans", 0)["moving"]:
        return disk_id
    cluster.run("disk", "undrain", disk_id)
    cluster.run("evacuation", "resume")
    return None


@pytest.mark.parametrize("options", [HARD_DISK_OPTIONS, FLASH_OPTIONS], ids=["rings", "flash"])
def test_crashed_cluster_of_0_4_opens_with_snapshots_and_unreplayed_logs(start_cluster, options):
    with use_previous_release(FORMAT_4_BINARY):
        # TLS also encrypts the map.
        cluster = start_cluster(tls=True, **options)
        snapshots = {"first": create_filled_volume(cluster, "scans", 2 * MIB)}
        cluster.run("snapshot", "create", "scans/first", "--lock", "1d")
        snapshots["second"] = change_volume(cluster, "scans", snapshots["first"], [1, 20], (2, 21))
        cluster.run("snapshot", "create", "scans/second")
        contents = bytearray(snapshots["second"])
        handle = cluster.connect("scans")
        disk_id = wait_until(lambda: try_writing_during_paused_move(cluster, handle, contents),
                             "logged writes during a paused move")
        cluster.kill_processes(*cluster.list_process_names("storage"))
        cluster.kill_processes(*set(cluster.list_process_names()) - cluster.stopped_names)
    cluster.start_all()
    assert_contents(cluster.connect("scans"), contents)
    for name, expected in snapshots.items():
        assert_contents(connect_snapshot(cluster, f"scans/{name}"), expected)
    assert "is locked" in get_error(cluster, "snapshot", "delete", "scans/first")
    cluster.run("evacuation", "resume")
    cluster.wait_for_disk_state(disk_id, "drained")
    assert_three_copies(cluster)
    assert_contents(cluster.connect("scans"), contents)
    for name, expected in snapshots.items():
        assert_contents(connect_snapshot(cluster, f"scans/{name}"), expected)


def test_fence_without_owner_fails_at_a_controller_of_0_4(start_cluster):
    with use_previous_release(FORMAT_4_BINARY):
        cluster = start_cluster()
    cluster.run("volume", "create", "scans", "--size", "1MiB")
    assert "nothing was fenced" in get_error(cluster, "volume", "fence", "scans")
    for name in cluster.list_process_names("controller"):
        restart_process(cluster, name)
    cluster.run("volume", "fence", "scans")


def test_wait_names_the_process_that_has_not_returned(cluster):
    for name in ("controller-1", "storage-1"):
        process = cluster.get_process(name)
        cluster.kill_processes(name)
        result = cluster.run("status", "--wait", "--timeout", "3s", expected_status=1)
        expected = process["address"] if name == "controller-1" else "storage-1 is offline"
        assert expected in result.stderr
        cluster.start_process(name)
        assert cluster.run("status", "--wait").stdout.split()[:2] == ["Health", "ok"]
