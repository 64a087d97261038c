"""Creating, reading and deleting snapshots, also beside silent writers and faults."""

import nbd
import pytest

from background import drain_continuously
from harness.cluster import BLOCK_SIZE, MIB, Cluster
from harness.polling import wait_until
from http_interface import HttpInterface
from snapshot_data import (
    change_volume, connect_snapshot, get_error, list_snapshot_names, write_in_order,
)
from test_map_recovery import replace_map, wait_for_check
from volume_data import assert_contents, assert_three_copies, create_filled_volume, get_used_bytes


def test_snapshot_keeps_its_contents_size_and_holes_and_is_read_only(module_cluster):
    cluster = module_cluster
    contents = change_volume(cluster, "kept", create_filled_volume(cluster, "kept", 2 * MIB), [],
                             (3,))
    created = cluster.run_json("snapshot", "create", "kept/first")
    assert (created["volumes"], created["fenced_writers"]) == (["kept"], [])
    changed = change_volume(cluster, "kept", contents, [0, 3, 20], (1,))
    cluster.run("volume", "grow", "kept", "--size", "4MiB")
    handle = connect_snapshot(cluster, "kept/first", "base:allocation")
    assert (handle.get_size(), handle.is_read_only()) == (2 * MIB, True)
    assert_contents(handle, contents)
    assert_contents(cluster.connect("kept"), changed)
    extents = []
    handle.block_status(5 * BLOCK_SIZE, 0, lambda _, __, entries, ___: extents.extend(entries))
    assert extents == [3 * BLOCK_SIZE, 0, BLOCK_SIZE, 3, BLOCK_SIZE, 0]
    handle.set_strict_mode(0)
    with pytest.raises(nbd.Error):
        handle.pwrite(bytes(BLOCK_SIZE), 0)
    [listed] = cluster.run_json("snapshot", "list", "kept")
    assert listed == {
        "volume": "kept", "name": "first", "uuid": created["uuid"], "group": None, "state": "ready",
        "creation_time": listed["creation_time"], "size_bytes": 2 * MIB, "expiry_time": None,
        "lock_end_time": None, "holds": [],
    }
    cluster.run("volume", "delete", "kept")
    cluster.run("volume", "restore", "kept", "--as", "returned")
    assert_contents(connect_snapshot(cluster, "returned/first"), contents)


def test_uri_of_a_deleted_snapshot_reaches_no_successor_of_its_name(module_cluster):
    cluster = module_cluster
    create_filled_volume(cluster, "reused", MIB)
    cluster.run("snapshot", "create", "reused/daily")
    uri = cluster.run("snapshot", "uri", "reused/daily").stdout.strip()
    cluster.run("snapshot", "delete", "reused/daily")
    cluster.run("snapshot", "create", "reused/daily")
    with pytest.raises(nbd.Error):
        nbd.NBD().connect_uri(uri)


def test_refusals_name_their_cause(module_cluster):
    cluster = module_cluster
    cluster.create_volume("many", MIB, shared=True)
    cluster.run("volume", "create", "held", "--size", "1MiB", "--reserve")
    assert "shared" in get_error(cluster, "snapshot", "create", "many/first")
    assert "--allow-thin" in get_error(cluster, "snapshot", "create", "held/first")
    cluster.run("snapshot", "create", "held/first", "--allow-thin")
    assert "exists" in get_error(cluster, "snapshot", "create", "held/first", "--allow-thin")
    cluster.run("volume", "unreserve", "held")
    assert "--allow-thin" in get_error(cluster, "volume", "reserve", "held")
    cluster.run("volume", "reserve", "held", "--allow-thin")
    assert "invalid snapshot name" in get_error(cluster, "snapshot", "create", "held/a/b",
                                                "--allow-thin")
    assert "'absent'" in get_error(cluster, "snapshot", "create", "absent/first")
    assert "does not exist" in get_error(cluster, "snapshot", "delete", "held/second")
    assert "VOLUME/SNAPSHOT" in cluster.run("snapshot", "create", "held", expected_status=2).stderr


def test_space_is_reported_and_freed(cluster):
    contents = create_filled_volume(cluster, "scans", 2 * MIB)
    cluster.run("snapshot", "create", "scans/first")
    change_volume(cluster, "scans", contents, list(range(8)))
    shown = cluster.run_json("volume", "show", "scans")
    assert (shown["snapshot_count"], shown["snapshot_bytes"], shown["used_bytes"]) == (
        1, 8 * BLOCK_SIZE, 2 * MIB)
    wait_until(lambda: get_used_bytes(cluster) == 3 * (2 * MIB + 8 * BLOCK_SIZE), "retained space")
    metric = 'evac_volume_snapshot_bytes{volume="scans"}'
    wait_until(lambda: HttpInterface(cluster).get_metrics().get(metric) == 8 * BLOCK_SIZE, metric)
    cluster.run("snapshot", "delete", "scans/first")
    assert list_snapshot_names(cluster, "scans") == []
    wait_until(lambda: get_used_bytes(cluster) == 3 * 2 * MIB, "the reclamation")


def test_full_cluster_refuses_overwrites_until_a_snapshot_is_deleted(start_cluster):
    cluster = start_cluster(servers=3, racks=3, disks_per_server=1, extent_size="4MiB")
    contents = create_filled_volume(cluster, "scans", 32 * MIB)
    cluster.run("snapshot", "create", "scans/first")
    handle = cluster.connect("scans")

    def overwrite_volume():
        try:
            for offset in range(0, len(contents), BLOCK_SIZE):
                handle.pwrite(b"a" * BLOCK_SIZE, offset)
        except nbd.Error as error:
            assert error.errno == "ENOSPC"
            return False
        return True

    assert not overwrite_volume()
    assert_contents(connect_snapshot(cluster, "scans/first"), contents)
    cluster.run("snapshot", "delete", "scans/first")
    wait_until(overwrite_volume, "space for all overwrites")


def test_snapshots_of_a_live_writer_survive_drains_a_failed_disk_and_a_map_loss(cluster):
    with write_in_order(cluster, "scans") as writer, drain_continuously(cluster):
        numbers = []
        for index in range(5):
            numbers.append(writer.take_snapshot(f"scans/s{index}", writer_timeout="60s")[1])
            writer.wait_for_overwrite()
    cluster.wait_until_healthy()
    cluster.run("sim", "fail", cluster.locate_block("scans", 0)["disks"][0])
    cluster.run("snapshot", "delete", "scans/s2")
    cluster.run("disk", "drain", cluster.locate_block("scans", 0)["disks"][1], "--wait")
    assert_three_copies(cluster)
    replace_map(cluster)
    wait_for_check(cluster, "map_lost")
    cluster.run("map", "reconcile")
    assert list_snapshot_names(cluster, "scans") == ["s0", "s1", "s3", "s4"]
    for index in (0, 1, 3, 4):
        writer.assert_prefix(f"s{index}", numbers[index])


def test_paused_writer_is_fenced_stays_the_owner_and_resumes(cluster):
    with write_in_order(cluster, "scans") as writer:
        owner = cluster.run_json("volume", "show", "scans")["owner"]
        cluster.pause_processes("gateway-0")
        response, numbers = writer.take_snapshot("scans/paused", writer_timeout="1s")
        assert response["fenced_writers"] == [owner]
        cluster.resume_processes("gateway-0")
        writer.wait_for_overwrite()
        assert cluster.run_json("volume", "show", "scans")["owner"] == owner
        writer.assert_prefix("paused", numbers)


def test_dead_writer_beside_an_absent_server_awaits_no_grace_period(start_cluster):
    cluster = start_cluster(grace_period="1h")
    contents = create_filled_volume(cluster, "scans", 4 * MIB)
    handle = cluster.connect("scans")
    handle.pwrite(contents[:BLOCK_SIZE], 0)
    server = cluster.get_disk(cluster.locate_block("scans", 0)["disks"][0])["server"]
    cluster.kill_processes("gateway-0", server)
    assert cluster.run_json("snapshot", "create", "scans/dead",
                            writer_timeout="1s")["fenced_writers"]
    assert_contents(connect_snapshot(cluster, "scans/dead", gateway=1), contents)


def test_certificate_reads_only_the_snapshots_of_its_volumes_and_deletes_none(start_cluster):
    cluster = start_cluster(tls=True)
    contents = create_filled_volume(cluster, "own", MIB)
    create_filled_volume(cluster, "other", MIB)
    for path in ("own/first", "other/first"):
        cluster.run("snapshot", "create", path)
    cluster.run("certificates", "issue", "client", "alice", "--volume", "own")
    alice = Cluster(cluster.directory / "certificates" / "alice")
    assert_contents(connect_snapshot(alice, "own/first"), contents)
    assert [snapshot["volume"] for snapshot in alice.run_json("snapshot", "list")] == ["own"]
    for arguments in (["delete", "own/first"], ["create", "own/second"], ["list", "other"]):
        assert "permission denied" in get_error(alice, "snapshot", *arguments)
    handle = nbd.NBD()
    handle.set_uri_allow_local_file(True)
    other_uri = cluster.run("snapshot", "uri", "other/first").stdout
    with pytest.raises(nbd.Error, match="policy"):
        handle.connect_uri(other_uri.strip().replace("operator", "alice"))
    actions = [record["action"] for record in cluster.run_json("audit")]
    assert "snapshot create" in actions
