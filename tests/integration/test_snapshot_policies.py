"""Schedules, retention locks and groups of volumes."""

import re

from harness.cluster import MIB
from harness.polling import wait_until
from snapshot_data import get_error, list_snapshot_names, wait_for_release, write_in_order
from volume_data import assert_contents, create_filled_volume


def test_policies_of_a_volume_share_the_maximum_of_snapshots(module_cluster):
    cluster = module_cluster
    cluster.create_volume("retained", MIB)
    policy = ["snapshot", "policy", "set", "retained"]
    cluster.run(*policy, "hourly", "--every", "1h", "--keep", "8d")
    daily = [*policy, "daily", "--every", "1d", "--keep"]
    assert "snapshot_count=257" in get_error(cluster, *daily, "1d", "--lock", "63d")
    cluster.run(*daily, "62d")
    cluster.run(*daily, "61d")
    for name in ("hourly", "daily"):
        cluster.run("snapshot", "policy", "remove", "retained", name)


def test_policy_creates_and_expires_snapshots_and_keeps_the_newest(module_cluster):
    cluster = module_cluster
    cluster.create_volume("scheduled", MIB)
    policy = ["snapshot", "policy", "set", "scheduled", "often", "--every", "1s"]
    assert "256" in get_error(cluster, *policy, "--keep", "1d")
    cluster.run(*policy, "--keep", "2s")
    first = wait_until(lambda: list_snapshot_names(cluster, "scheduled"), "a snapshot")[0]
    assert re.fullmatch(r"often-\d{8}T\d{6}Z", first)
    wait_until(lambda: first not in list_snapshot_names(cluster, "scheduled"), "its expiry")
    [listed] = cluster.run_json("snapshot", "policy", "list", "scheduled")
    assert listed["last_success_time"] and listed | {"last_success_time": 0} == {
        "target": "scheduled", "name": "often", "every_seconds": 1, "keep_seconds": 2,
        "lock_seconds": 0, "last_success_time": 0, "last_error": None}
    cluster.run("snapshot", "policy", "remove", "scheduled", "often")
    assert "no policy" in get_error(cluster, "snapshot", "policy", "remove", "scheduled", "often")
    wait_until(lambda: len(list_snapshot_names(cluster, "scheduled")) == 1, "all but the newest")


def test_lock_only_grows_and_blocks_deletion_and_purge(module_cluster):
    cluster = module_cluster
    cluster.create_volume("locked", MIB)
    cluster.run("snapshot", "create", "locked/brief", "--lock", "1s")
    cluster.run("snapshot", "create", "locked/long", "--lock", "1h")
    assert "shortened" in get_error(cluster, "snapshot", "lock", "locked/long", "--for", "1m")
    first_end = cluster.run_json("snapshot", "list", "locked")[1]["lock_end_time"]
    cluster.run("snapshot", "lock", "locked/long", "--for", "2d")
    assert cluster.run_json("snapshot", "list", "locked")[1]["lock_end_time"] > first_end
    assert "locked" in get_error(cluster, "snapshot", "delete", "locked/long")
    wait_until(lambda: not cluster.run("snapshot", "delete", "locked/brief",
                                       expected_status=None).returncode, "the end of the lock")
    assert "is locked" in get_error(cluster, "volume", "delete", "locked", "--purge", "--force")
    cluster.run("volume", "delete", "locked")
    assert "is locked" in get_error(cluster, "volume", "purge", "locked")


def test_groups_share_the_namespace_of_volumes(module_cluster):
    cluster = module_cluster
    contents = create_filled_volume(cluster, "left", MIB)
    for name in ("right", "third"):
        cluster.create_volume(name, MIB)
    assert "a volume is named" in get_error(cluster, "group", "create", "third", "left")
    cluster.run("group", "create", "pair", "left", "right")
    assert "in group 'pair'" in get_error(cluster, "group", "create", "other", "left")
    assert "a group is named" in get_error(cluster, "volume", "create", "pair", "--size", "1MiB")
    assert "a group is named" in get_error(cluster, "volume", "rename", "third", "pair")
    assert cluster.run_json("group", "list") == [{"name": "pair", "volumes": ["left", "right"]}]
    cluster.run("snapshot", "policy", "set", "pair", "daily", "--every", "1d", "--keep", "7d")
    wait_until(lambda: list_snapshot_names(cluster, "right"), "the group's snapshot")
    cluster.run("group", "delete", "pair")
    assert cluster.run_json("snapshot", "policy", "list", "left") == []
    assert cluster.run_json("snapshot", "list", "left")[0]["group"] == "pair"
    assert_contents(cluster.connect("left"), contents)


def test_group_snapshot_keeps_the_order_of_writes_across_gateways(cluster):
    names = ["data", "log", "index"]
    with write_in_order(cluster, *names) as writer:
        cluster.run("group", "create", "db", *names)
        for index in range(6):
            response, numbers = writer.take_snapshot(f"db/s{index}", writer_timeout="60s")
            assert (response["volumes"], response["fenced_writers"]) == (names, [])
            writer.assert_prefix(f"s{index}", numbers)
        cluster.pause_processes("gateway-1")
        _, numbers = writer.take_snapshot("db/paused", writer_timeout="2s")
        cluster.resume_processes("gateway-1")
        writer.wait_for_overwrite()
    for name in names:
        wait_for_release(cluster, name)
    cluster.run("snapshot", "delete", "db/s0")
    cluster.run("volume", "revert", "db", "paused", "--discard-changes")
    cluster.run("snapshot", "create", "db/reverted")
    writer.assert_prefix("reverted", numbers)
    assert "s0" not in list_snapshot_names(cluster, "db")
