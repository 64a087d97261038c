"""Demotions and promotions that are killed, meet a limit, or come in an unusual order."""

import os
from datetime import datetime, timedelta

import pytest

from harness.cluster import BLOCK_SIZE, MIB
from harness.polling import wait_until
from mirror_sites import SITE_OPTIONS, get_mirror, kill_command, start_mirror, wait_for_pull
from snapshot_data import (
    change_volume, connect_snapshot, get_error, list_snapshot_names, wait_for_release,
)
from volume_data import assert_contents, create_filled_volume


@pytest.fixture
def sites(start_cluster):
    return start_cluster(**SITE_OPTIONS), start_cluster(**SITE_OPTIONS)


def has_role(cluster, role):
    return lambda: get_mirror(cluster, "scans")["role"] == role


def test_killed_demotion_has_its_final_snapshot(sites):
    first, second = sites
    contents = create_filled_volume(first, "scans", MIB)
    second.run("mirror", "start", "scans", "--from", first.path)
    kill_command(first, has_role(first, "demoted"), "mirror", "demote", "scans")
    second.run("mirror", "promote", "scans")
    assert_contents(second.connect("scans"), contents)


def test_killed_promotion_has_a_newest_snapshot_with_its_contents(sites):
    first, second = sites
    common = create_filled_volume(first, "scans", MIB)
    start_mirror(first, second, "scans", "common")
    second.run("mirror", "promote", "scans", "--force")
    change_volume(first, "scans", common, [1])
    first.run("mirror", "demote", "scans")
    first.run("mirror", "start", "scans", "--from", second.path)
    kill_command(first, has_role(first, "primary"), "mirror", "promote", "scans", "--force")
    newest = first.run_json("snapshot", "list", "scans")[-1]
    assert_contents(connect_snapshot(first, f"scans/{newest['name']}"), common)


def test_planned_switch_needs_no_room_in_the_history(sites):
    first, second = sites
    contents = create_filled_volume(first, "scans", MIB)
    while first.run("snapshot", "create", f"scans/s{os.urandom(4).hex()}", "--lock", "1d",
                    expected_status=None).returncode == 0:
        contents = change_volume(first, "scans", contents, list(range(16)))
    assert "times its size" in get_error(first, "snapshot", "create", "scans/refused")
    second.run("mirror", "start", "scans", "--from", first.path)
    first.run("mirror", "demote", "scans")
    second.run("mirror", "promote", "scans")
    assert_contents(second.connect("scans"), contents)


def test_demotion_exceeds_the_maximum_of_snapshots(start_cluster):
    cluster = start_cluster(**SITE_OPTIONS)
    cluster.create_volume("scans", MIB)
    for index in range(256):
        cluster.run("snapshot", "create", f"scans/s{index}")
    assert "maximum of 256" in get_error(cluster, "snapshot", "create", "scans/refused")
    final = cluster.run_json("mirror", "demote", "scans")["snapshot"]
    assert get_mirror(cluster, "scans")["last_snapshot"] == final


def test_source_cannot_follow_its_own_secondary(sites):
    first, second = sites
    contents = create_filled_volume(first, "scans", MIB)
    start_mirror(first, second, "scans", "common")
    second.kill_processes("gateway-0")
    contents = change_volume(first, "scans", contents, [1])
    first.run("mirror", "demote", "scans")
    error = get_error(first, "mirror", "start", "scans", "--from", second.path)
    assert "still a secondary" in error
    second.start_process("gateway-0")
    second.run("mirror", "promote", "scans")
    assert_contents(second.connect("scans"), contents)


def test_promotion_keeps_the_base_of_the_failback(sites):
    first, second = sites
    first.create_volume("scans", MIB)
    first.run("snapshot", "create", "scans/expired", "--keep", "1ms")
    second.run("mirror", "start", "scans", "--from", first.path)
    wait_for_pull(second, "scans", "expired")
    second.run("mirror", "promote", "scans", "--force")
    [row] = second.run_json("snapshot", "list", "scans")
    creation, expiry = map(datetime.fromisoformat, (row["creation_time"], row["expiry_time"]))
    assert expiry - creation >= timedelta(days=30)


def test_forced_promotion_of_a_group_selects_its_snapshots_by_uuid(sites):
    first, second = sites
    contents = {name: create_filled_volume(first, name, MIB) for name in ("data", "log")}
    first.run("snapshot", "create", "log/nightly")
    second.run("mirror", "start", "log", "--from", first.path)
    wait_for_pull(second, "log", "nightly")
    first.run("snapshot", "create", "log/other")
    wait_until(lambda: first.run("snapshot", "delete", "log/nightly",
                                 expected_status=None).returncode == 0, "the move of the hold")
    contents["log"] = change_volume(first, "log", contents["log"], [1])
    first.run("group", "create", "db", "data", "log")
    first.run("snapshot", "create", "db/nightly")
    second.run("mirror", "start", "data", "--from", first.path)
    for name, snapshot in (("data", "nightly"), ("log", "nightly-2")):
        wait_for_pull(second, name, snapshot)
        second.run("mirror", "demote", name)
    second.kill_processes("gateway-0")
    second.run("mirror", "start", "db", "--from", first.path)
    second.run("mirror", "promote", "db", "--force")
    second.start_process("gateway-0")
    for name, expected in contents.items():
        assert_contents(second.connect(name), expected)


@pytest.mark.parametrize("is_pulled", [False, True])
def test_group_with_a_new_member_can_be_promoted(sites, is_pulled):
    first, second = sites
    contents = create_filled_volume(first, "data", MIB)
    first.create_volume("log", MIB)
    first.run("group", "create", "db", "data", "log")
    start_mirror(first, second, "db", "monday")
    second.run("snapshot", "policy", "set", "db", "daily", "--every", "1d", "--keep", "7d")
    second.kill_processes("gateway-0")
    index_contents = create_filled_volume(first, "index", MIB)
    first.run("group", "delete", "db")
    first.run("group", "create", "db", "data", "index", "log")
    first.run("snapshot", "create", "db/tuesday")
    second.run("mirror", "demote", "db")
    second.run("mirror", "start", "db", "--from", first.path)
    policies = second.run_json("snapshot", "policy", "list", "index")
    assert [policy["name"] for policy in policies] == ["daily"]
    if is_pulled:
        second.start_process("gateway-0")
        wait_for_pull(second, "db", "tuesday")
    omitted = second.run_json("mirror", "promote", "db", "--force")["omitted_volumes"]
    if is_pulled:
        assert_contents(second.connect("index"), index_contents)
    else:
        second.start_process("gateway-0")
    assert omitted == ([] if is_pulled else ["index"])
    assert_contents(second.connect("data"), contents)
    second.run("snapshot", "create", "db/wednesday")
    assert ("wednesday" in list_snapshot_names(second, "index")) == is_pulled


def test_revert_that_does_not_fit_can_be_undone(start_cluster):
    cluster = start_cluster(**SITE_OPTIONS)
    first_contents = create_filled_volume(cluster, "scans", 20 * MIB)
    cluster.run("snapshot", "create", "scans/first")
    contents = change_volume(cluster, "scans", first_contents, list(range(320)))
    cluster.run("snapshot", "create", "scans/second")
    assert "full" in get_error(cluster, "volume", "revert", "scans", "first")
    cluster.run("volume", "revert", "scans", "second", "--discard-changes")
    assert_contents(cluster.connect("scans"), contents)


@pytest.mark.parametrize("has_common_snapshot", [False, True])
def test_forced_promotion_omits_a_member_that_has_returned_to_the_group(sites, has_common_snapshot):
    first, second = sites

    def restart_mirror():
        second.run("mirror", "demote", "db")
        second.run("mirror", "start", "db", "--from", first.path)

    for name in "data", "index", "log":
        first.create_volume(name, MIB)
    first.run("group", "create", "db", "data", "index", "log")
    start_mirror(first, second, "db", "monday")
    first.run("volume", "delete", "log")
    restart_mirror()
    first.run("snapshot", "create", "db/tuesday")
    wait_for_pull(second, "db", "tuesday")
    wait_until(lambda: not first.run_json("snapshot", "list", "data")[0]["holds"]
               and not first.run_json("snapshot", "list", "index")[0]["holds"], "the release")
    if not has_common_snapshot:
        first.run("snapshot", "delete", "db/monday")
    first.run("volume", "restore", "log")
    restart_mirror()
    if has_common_snapshot:
        wait_until(lambda: "does not go back" in str(get_mirror(second, "data")["last_error"]),
                   "a refused pull")
    result = second.run_json("mirror", "promote", "db", "--force")
    assert (result["snapshot"], result["omitted_volumes"]) == ("tuesday", ["log"])


@pytest.mark.parametrize("target, names", [("db", ["data", "index", "log"]),
                                           ("data", ["data", "log"])])
def test_forced_promotion_omits_a_member_that_is_restored_on_the_secondary(sites, target, names):
    first, second = sites
    for name in names:
        first.create_volume(name, MIB)
    first.run("group", "create", "db", *names)
    start_mirror(first, second, "db", "monday")
    for site in sites:
        site.run("volume", "delete", "log")
    first.run("snapshot", "create", f"{target}/tuesday")
    wait_for_pull(second, "db", "tuesday")
    second.run("volume", "restore", "log")
    result = second.run_json("mirror", "promote", "db", "--force")
    assert (result["snapshot"], result["omitted_volumes"]) == ("tuesday", ["log"])
    assert list_snapshot_names(second, "log") == ["monday"]


def test_forced_promotion_keeps_members_that_the_source_has_demoted_one_by_one(sites):
    first, second = sites
    contents = {name: create_filled_volume(first, name, MIB) for name in ("data", "log")}
    first.run("group", "create", "db", *contents)
    start_mirror(first, second, "db", "monday")
    for name in contents:
        contents[name] = change_volume(first, name, contents[name], [1])
        first.run("mirror", "demote", name)
    wait_until(lambda: get_mirror(second, "db")["last_snapshot"] != "monday", "the final pull")
    assert second.run_json("mirror", "promote", "db", "--force")["omitted_volumes"] == []
    for name, expected in contents.items():
        assert_contents(second.connect(name), expected)


@pytest.mark.parametrize("is_source_lost", [False, True])
def test_secondary_that_a_pull_has_filled_is_promoted(start_cluster, is_source_lost):
    first, second = start_cluster(**SITE_OPTIONS, disk_size="128MiB"), start_cluster(**SITE_OPTIONS)
    first.create_volume("scans", 64 * MIB)
    contents = change_volume(first, "scans", bytes(64 * MIB), list(range(256)))
    start_mirror(first, second, "scans", "small")
    handle = first.connect("scans")
    for offset in range(0, 16 * MIB, 2 * BLOCK_SIZE):
        handle.trim(BLOCK_SIZE, offset)
    for offset in range(16 * MIB, 64 * MIB, 4 * MIB):
        handle.pwrite(os.urandom(4 * MIB), offset)
    handle.shutdown()
    wait_for_release(first, "scans")
    first.run("snapshot", "create", "scans/large")
    wait_until(lambda: "full" in str(get_mirror(second, "scans")["last_error"]), "a failed pull")
    if is_source_lost:
        first.stop_all()
    else:
        result = first.run_json("volume", "revert", "scans", "small", "--discard-changes")
        wait_for_pull(second, "scans", result["reverted_snapshot"])
    second.run("mirror", "promote", "scans", "--force")
    assert_contents(second.connect("scans"), contents)


@pytest.mark.parametrize("zeroes_failed_pull", [False, True])
def test_secondary_is_promoted_after_a_zeroing_pull_that_does_not_fit(
    start_cluster, zeroes_failed_pull
):
    first, second = start_cluster(**SITE_OPTIONS, disk_size="256MiB"), start_cluster(**SITE_OPTIONS)
    contents = create_filled_volume(first, "scans", 40 * MIB)
    start_mirror(first, second, "scans", "complete")

    def pull_until_failure(name, blocks, trimmed_blocks):
        change_volume(first, "scans", contents, blocks, trimmed_blocks)
        first.run("snapshot", "create", f"scans/{name}")

        def has_failed():
            holds = {row["name"]: row["holds"] for row in first.run_json("snapshot", "list")}
            return holds[name] and not second.run_json("volume", "show", "scans")["owner"]

        wait_until(has_failed, f"the end of the pull of {name}")
        wait_until(lambda: "full" in str(get_mirror(second, "scans")["last_error"]), "its error")

    if zeroes_failed_pull:
        pull_until_failure("rewritten", list(range(640)), ())
    pull_until_failure("zeroed", list(range(96, 640)), tuple(range(96)))
    first.stop_all()
    second.run("mirror", "promote", "scans", "--force")
    assert_contents(second.connect("scans"), contents)


def test_full_secondary_recovers_once_the_source_has_written_zeros(start_cluster):
    first, second = start_cluster(**SITE_OPTIONS, disk_size="512MiB"), start_cluster(**SITE_OPTIONS)
    first.create_volume("scans", 192 * MIB)
    start_mirror(first, second, "scans", "empty")

    def overwrite_volume(name, make_chunk):
        handle = first.connect("scans")
        for offset in range(0, 192 * MIB, MIB):
            handle.pwrite(make_chunk(MIB), offset)
        handle.pwrite(name.encode().ljust(MIB), 191 * MIB)
        handle.shutdown()
        wait_for_release(first, "scans")
        first.run("snapshot", "create", f"scans/{name}")

    overwrite_volume("large", os.urandom)
    wait_until(lambda: "full" in str(get_mirror(second, "scans")["last_error"]), "a failed pull")
    overwrite_volume("zeros", bytes)
    wait_for_pull(second, "scans", "zeros")
    second.run("mirror", "promote", "scans", "--force")
    assert_contents(second.connect("scans"), bytes(191 * MIB) + b"zeros".ljust(MIB))


def test_group_is_promoted_after_a_pull_has_zeroed_one_volume_and_failed_at_the_next(start_cluster):
    first, second = start_cluster(**SITE_OPTIONS, disk_size="256MiB"), start_cluster(**SITE_OPTIONS)
    contents = {name: create_filled_volume(first, name, size * MIB)
                for name, size in (("data", 6), ("log", 34))}
    first.run("group", "create", "db", *contents)
    start_mirror(first, second, "db", "complete")
    change_volume(first, "data", contents["data"], [], tuple(range(96)))
    change_volume(first, "log", contents["log"], list(range(544)))
    first.run("snapshot", "create", "db/zeroed")
    wait_until(lambda: "full" in str(get_mirror(second, "db")["last_error"]), "a failed pull")
    first.stop_all()
    second.run("mirror", "promote", "db", "--force")
    for name, expected in contents.items():
        assert_contents(second.connect(name), expected)
