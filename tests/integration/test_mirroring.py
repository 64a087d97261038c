"""Asynchronous mirroring between two clusters, with promotion and failback."""

import re

import nbd
import pytest

from background import set_disk_latency
from harness.cluster import BLOCK_SIZE, MIB
from harness.polling import wait_until
from mirror_sites import get_mirror, wait_for_pull
from snapshot_data import (
    change_volume, connect_snapshot, get_error, list_snapshot_names, wait_for_release,
    write_in_order,
)
from test_diverged_maps import roll_back_to_outdated_servers, wait_for_online_servers
from test_map_recovery import wait_for_check
from volume_data import assert_contents, create_filled_volume

SMALL_CLUSTER = {"servers": 3, "racks": 3}


def assert_refuses_writes(cluster, name):
    with pytest.raises(nbd.Error):
        cluster.connect(name).pwrite(bytes(BLOCK_SIZE), 0)


def test_secondary_follows_with_a_reader_certificate_and_inherits_retention(start_cluster):
    first, second = start_cluster(tls=True, **SMALL_CLUSTER), start_cluster(tls=True,
                                                                            **SMALL_CLUSTER)
    contents = create_filled_volume(first, "scans", 2 * MIB)
    first.run("snapshot", "create", "scans/nightly")
    first.run("certificates", "issue", "reader", "site-2", "--volume", "scans")
    second.run("mirror", "start", "scans", "--from", first.directory / "certificates" / "site-2")
    wait_for_pull(second, "scans", "nightly")
    first.run("volume", "grow", "scans", "--size", "3MiB")
    changed = change_volume(first, "scans", contents + bytes(MIB), [1, 40], (2,))
    first.run("snapshot", "create", "scans/locked", "--keep", "7d", "--lock", "1d")
    wait_for_pull(second, "scans", "locked")
    wait_until(lambda: [row["holds"] for row in first.run_json("snapshot", "list")] == [[],
                                                                                        ["site-2"]],
               "the move of the hold")
    assert [row | {"holds": []} for row in first.run_json("snapshot", "list")] == (
        second.run_json("snapshot", "list"))
    first.run("snapshot", "delete", "scans/nightly")
    first.run("snapshot", "create", "scans/nightly")
    wait_for_pull(second, "scans", "nightly-2")
    assert_contents(connect_snapshot(second, "scans/nightly"), contents)
    assert_contents(connect_snapshot(second, "scans/nightly-2"), changed)
    assert_refuses_writes(second, "scans")
    assert "locked" in get_error(second, "snapshot", "delete", "scans/locked")
    assert "last one" in get_error(second, "snapshot", "delete", "scans/nightly-2")
    assert "secondary" in get_error(second, "volume", "revert", "scans", "nightly")
    assert "not demoted" in get_error(first, "mirror", "start", "scans", "--from", second.path)
    assert "already a secondary" in get_error(second, "mirror", "start", "scans",
                                              "--from", first.path)
    assert "can still be written" in get_error(second, "mirror", "promote", "scans")


def get_snapshot_uuid(cluster, name):
    snapshots = cluster.run_json("snapshot", "list", "scans")
    return next(snapshot["uuid"] for snapshot in snapshots if snapshot["name"] == name)


def test_forced_promotion_undoes_a_pull_and_failback_keeps_divergent_writes(start_cluster):
    first, second = start_cluster(**SMALL_CLUSTER), start_cluster(**SMALL_CLUSTER)
    common = create_filled_volume(first, "scans", 16 * MIB)
    first.run("snapshot", "create", "scans/common")
    second.run("mirror", "start", "scans", "--from", first.path)
    wait_for_pull(second, "scans", "common")
    diverged = change_volume(first, "scans", common, list(range(0, 256, 2)))
    set_disk_latency(second, "200ms")
    first.run("snapshot", "create", "scans/unsent")
    wait_until(lambda: get_mirror(second, "scans")["state"] == "copying", "a pull", interval=0.01)
    first.stop_all()
    set_disk_latency(second, "0")
    promoted = second.run_json("mirror", "promote", "scans", "--force")["snapshot"]
    # The gateway can have read all of the later snapshot before the stop.
    expected = {"common": common, "unsent": diverged}[promoted]
    assert_contents(second.connect("scans"), expected)
    latest = change_volume(second, "scans", expected, [1, 2], (3,))

    first.start_all()
    diverged = change_volume(first, "scans", diverged, [5])
    first.run("mirror", "demote", "scans")
    assert_refuses_writes(first, "scans")
    kept = first.run_json("mirror", "start", "scans", "--from", second.path)["diverged_snapshot"]
    second.run("snapshot", "create", "scans/returning")
    wait_for_pull(first, "scans", "returning")
    latest = change_volume(second, "scans", latest, [7])
    final = second.run_json("mirror", "demote", "scans")["snapshot"]
    copy = first.run_json("mirror", "promote", "scans")["snapshot"]
    # The copy's name gets a suffix if both demotions were in the same second.
    assert re.fullmatch(re.escape(final) + r"(-\d+)?", copy)
    assert get_snapshot_uuid(first, copy) == get_snapshot_uuid(second, final)
    assert_contents(connect_snapshot(first, f"scans/{kept}"), diverged)
    latest = change_volume(first, "scans", latest, [9])
    assert_contents(first.connect("scans"), latest)
    assert (get_mirror(first, "scans")["role"], get_mirror(second, "scans")["role"]) == (
        "primary", "demoted")


def test_group_is_pulled_as_one_also_after_its_gateway_dies(start_cluster):
    first, second = start_cluster(**SMALL_CLUSTER), start_cluster(**SMALL_CLUSTER)
    with write_in_order(first, "data", "log") as writer:
        first.run("group", "create", "db", "data", "log")
        second.kill_processes("gateway-1")
        second.run("mirror", "start", "db", "--from", first.path)
        set_disk_latency(second, "200ms")
        _, numbers = writer.take_snapshot("db/first", writer_timeout="60s")
        wait_until(lambda: get_mirror(second, "db")["state"] == "copying", "a pull", interval=0.01)
        second.kill_processes("gateway-0")
        set_disk_latency(second, "0")
        second.start_process("gateway-1")
        wait_for_pull(second, "db", "first")
        writer.assert_prefix("first", numbers, second)
        assert "owner" in get_error(first, "mirror", "demote", "db")
    for name in ("data", "log"):
        wait_for_release(first, name)
    assert "part of group" in get_error(second, "mirror", "promote", "log", "--force")
    first.run("mirror", "demote", "db")
    final = second.run_json("mirror", "promote", "db")["snapshot"]
    assert list_snapshot_names(second, "log") == ["first", final]
    count = writer.acknowledged_count
    writer.assert_prefix(final, range(count, count + 1), second)
    assert not any(row["holds"] for row in first.run_json("snapshot", "list"))


def test_unreachable_source_is_reported(start_cluster, tmp_path):
    first, second = start_cluster(**SMALL_CLUSTER), start_cluster(**SMALL_CLUSTER)
    first.create_volume("scans", MIB)
    assert "itself" in get_error(first, "mirror", "start", "scans", "--from", first.path)
    second.run("mirror", "start", "scans", "--from", first.path)
    assert "no complete snapshot" in get_error(second, "mirror", "promote", "scans", "--force")
    first.stop_all()
    wait_for_check(second, "mirror_lagging")
    status = get_mirror(second, "scans")
    assert status["state"] == "failing" and str(first.path) in status["last_error"]
    first.start_all()
    wait_until(lambda: get_mirror(second, "scans")["state"] == "idle", "the end of the failure")


def test_planned_promotion_has_the_contents_of_the_source_whatever_its_newest_snapshot(
    start_cluster
):
    first, second = start_cluster(**SMALL_CLUSTER), start_cluster(**SMALL_CLUSTER)
    contents = create_filled_volume(first, "data", MIB)
    first.create_volume("log", MIB)
    first.run("group", "create", "db", "data", "log")
    first.run("snapshot", "create", "db/common")
    second.run("mirror", "start", "db", "--from", first.path)
    wait_for_pull(second, "db", "common")
    contents = change_volume(first, "data", contents, [1])
    final = first.run_json("mirror", "demote", "data")["snapshot"]
    first.run("mirror", "demote", "log")
    assert "last one" in get_error(first, "snapshot", "delete", f"data/{final}")
    second.run("mirror", "promote", "db")
    assert_contents(second.connect("data"), contents)

    contents = create_filled_volume(first, "scans", MIB)
    first.run("snapshot", "create", "scans/common")
    second.run("mirror", "start", "scans", "--from", first.path)
    wait_for_pull(second, "scans", "common")
    second.run("mirror", "promote", "scans", "--force")
    change_volume(first, "scans", contents, [1])
    first.run("mirror", "demote", "scans")
    assert first.run_json("mirror", "start", "scans", "--from", second.path)["diverged_snapshot"]
    for cluster in (first, second):
        cluster.run("mirror", "demote", "scans")
    second.run("mirror", "start", "scans", "--from", first.path)
    second.run("mirror", "promote", "scans")
    assert_contents(second.connect("scans"), contents)


def test_secondary_follows_no_other_volume_of_its_name(start_cluster):
    first, second = start_cluster(**SMALL_CLUSTER), start_cluster(**SMALL_CLUSTER)
    first.create_volume("scans", MIB)
    second.run("mirror", "start", "scans", "--from", first.path)
    first.run("volume", "delete", "scans")
    first.create_volume("scans", MIB)
    first.run("snapshot", "create", "scans/other")
    wait_until(lambda: "other volumes" in str(get_mirror(second, "scans")["last_error"]),
               "an error")
    assert list_snapshot_names(second, "scans") == []


def test_secondary_never_pulls_the_writes_that_its_source_has_given_up(start_cluster):
    first, second = start_cluster(**SMALL_CLUSTER), start_cluster(**SMALL_CLUSTER)
    common = create_filled_volume(first, "scans", MIB)
    first.run("snapshot", "create", "scans/common")
    second.run("mirror", "start", "scans", "--from", first.path)
    wait_for_pull(second, "scans", "common")
    second.run("mirror", "promote", "scans", "--force")
    change_volume(first, "scans", common, [1])
    first.run("mirror", "demote", "scans")
    assert first.run_json("mirror", "start", "scans", "--from", second.path)["diverged_snapshot"]
    first.run("mirror", "promote", "scans", "--force")
    second.run("mirror", "demote", "scans")
    second.run("mirror", "start", "scans", "--from", first.path)
    wait_for_pull(second, "scans", list_snapshot_names(first, "scans")[-1])
    second.run("mirror", "promote", "scans", "--force")
    assert_contents(second.connect("scans"), common)


def test_source_with_a_restored_map_is_not_followed_before_its_confirmation(start_cluster):
    first = start_cluster(servers=6, disks_per_server=1, racks=6, extent_size="1MiB")
    create_filled_volume(first, "scans", MIB)
    outdated_servers, _, _ = roll_back_to_outdated_servers(first)
    wait_for_online_servers(first, outdated_servers)
    second = start_cluster(**SMALL_CLUSTER)
    assert "not confirmed" in get_error(second, "mirror", "start", "scans", "--from", first.path)
