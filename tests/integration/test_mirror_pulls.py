"""Which snapshots a secondary pulls, and what it reports if it cannot."""

import os

import pytest

from harness.cluster import BLOCK_SIZE, MIB
from harness.polling import wait_until
from mirror_sites import SITE_OPTIONS, get_mirror, start_mirror, wait_for_pull
from snapshot_data import change_volume, connect_snapshot, list_snapshot_names, wait_for_release
from volume_data import assert_contents, create_filled_volume


@pytest.fixture
def sites(start_cluster):
    return start_cluster(**SITE_OPTIONS), start_cluster(**SITE_OPTIONS)


def test_every_locked_snapshot_reaches_the_secondary(sites):
    first, second = sites
    contents = create_filled_volume(first, "data", MIB)
    first.create_volume("log", MIB)
    first.run("group", "create", "db", "data", "log")
    start_mirror(first, second, "db", "initial")
    second.kill_processes("gateway-0")
    expected = {}
    for index, (path, *flags) in enumerate([
        ("db/daily", "--lock", "1d"), ("db/skipped", "--keep", "1h"),
        ("data/single", "--lock", "1d"), ("db/minutely", "--keep", "1h"),
    ]):
        contents = change_volume(first, "data", contents, [index])
        expected[path.partition("/")[2]] = contents
        first.run("snapshot", "create", path, *flags)
    second.start_process("gateway-0")
    wait_for_pull(second, "db", "minutely")
    assert list_snapshot_names(second, "data") == ["initial", "daily", "single", "minutely"]
    for name in ("daily", "single", "minutely"):
        assert_contents(connect_snapshot(second, f"data/{name}"), expected[name])


def test_snapshots_that_are_locked_after_a_pull_reach_the_secondary(sites):
    first, second = sites
    skipped = create_filled_volume(first, "scans", MIB)
    first.run("snapshot", "create", "scans/skipped")
    first.run("volume", "grow", "scans", "--size", "2MiB")
    recent = change_volume(first, "scans", skipped + bytes(MIB), [1, 20])
    handle = first.connect("scans")
    handle.trim(BLOCK_SIZE, 0)
    handle.shutdown()
    wait_for_release(first, "scans")
    recent = bytes(BLOCK_SIZE) + recent[BLOCK_SIZE:]
    start_mirror(first, second, "scans", "recent")
    assert list_snapshot_names(second, "scans") == ["recent"]
    for name in "recent", "skipped":
        first.run("snapshot", "lock", f"scans/{name}", "--for", "1d")
    wait_until(lambda: list_snapshot_names(second, "scans") == ["recent", "skipped"], "the pull")
    assert_contents(connect_snapshot(second, "scans/skipped"), skipped)
    latest = change_volume(first, "scans", recent, [2])
    first.run("snapshot", "create", "scans/latest")
    wait_for_pull(second, "scans", "latest")
    for name in "recent", "skipped":
        refusal = second.run("snapshot", "delete", f"scans/{name}", expected_status=1).stderr
        assert "is locked" in refusal
    second.run("mirror", "promote", "scans", "--force")
    assert_contents(second.connect("scans"), latest)


def test_late_lock_that_does_not_fit_leaves_the_secondary_complete(start_cluster):
    first, second = start_cluster(**SITE_OPTIONS, disk_size="128MiB"), start_cluster(**SITE_OPTIONS)
    contents = create_filled_volume(first, "scans", 20 * MIB)
    first.run("snapshot", "create", "scans/skipped")
    contents = change_volume(first, "scans", contents, list(range(320)))
    start_mirror(first, second, "scans", "recent")
    first.run("snapshot", "lock", "scans/skipped", "--for", "1d")
    error = wait_until(lambda: get_mirror(second, "scans")["last_error"], "the refusal")
    assert "earlier, locked snapshot" in error
    first.run("mirror", "demote", "scans")
    second.run("mirror", "promote", "scans")
    assert_contents(second.connect("scans"), contents)


def test_deletion_on_the_source_does_not_roll_the_secondary_back(sites):
    first, second = sites
    contents = create_filled_volume(first, "scans", MIB)
    first.run("snapshot", "create", "scans/monthly")
    contents = change_volume(first, "scans", contents, [1])
    start_mirror(first, second, "scans", "recent")
    [hold] = first.run_json("snapshot", "list")[1]["holds"]
    first.run("snapshot", "release", "scans/recent", hold)
    first.run("snapshot", "delete", "scans/recent")

    def find_changed_status():
        status = get_mirror(second, "scans")
        return (status["last_error"] or status["last_snapshot"] != "recent") and status

    status = wait_until(find_changed_status, "the next poll")
    assert status["last_snapshot"] == "recent" and "does not go back" in status["last_error"]
    second.run("mirror", "promote", "scans", "--force")
    assert_contents(second.connect("scans"), contents)


def test_snapshot_that_is_smaller_than_its_base_zeroes_the_rest(sites, start_cluster):
    first, second = sites
    third = start_cluster(**SITE_OPTIONS)
    contents = create_filled_volume(second, "scans", MIB)
    second.run("snapshot", "create", "scans/small")
    create_filled_volume(first, "scans", 2 * MIB)
    start_mirror(first, third, "scans", "large")
    first.run("mirror", "demote", "scans")
    first.run("mirror", "start", "scans", "--from", second.path, "--discard-changes")
    wait_for_pull(third, "scans", "small")
    second.run("volume", "grow", "scans", "--size", "2MiB")
    second.run("snapshot", "create", "scans/grown")
    wait_for_pull(third, "scans", "grown")
    assert_contents(connect_snapshot(third, "scans/grown"), contents + bytes(MIB))


def test_gateway_pulls_on_a_host_that_was_fenced_before(sites):
    first, second = sites
    contents = create_filled_volume(first, "scans", MIB)
    start_mirror(first, second, "scans", "common")
    application = first.connect("scans")
    application.pwrite(os.urandom(BLOCK_SIZE), 0)
    second.run("mirror", "promote", "scans", "--force")
    first.run("volume", "fence", "scans")
    first.run("mirror", "demote", "scans")
    first.run("mirror", "start", "scans", "--from", second.path)
    second.run("mirror", "demote", "scans")
    [owner] = first.run_json("volume", "show", "scans")["fenced_owners"]
    assert f"evac volume unfence scans {owner}" in first.run("mirror", "promote", "scans").stdout
    first.run("volume", "unfence", "scans", owner)
    contents = change_volume(first, "scans", contents, [1])
    assert_contents(first.connect("scans"), contents)


def test_mirror_without_new_snapshots_is_reported_as_lagging(sites):
    first, second = sites
    for name in ("never", "stopped"):
        first.create_volume(name, MIB)
        second.run("mirror", "start", name, "--from", first.path)
    first.run("snapshot", "policy", "set", "stopped", "frequent", "--every", "1s", "--keep", "1m")
    wait_until(lambda: len(list_snapshot_names(second, "stopped")) > 1, "two pulls")
    first.run("snapshot", "policy", "remove", "stopped", "frequent")
    wait_until(lambda: "2 volumes lag" in str(second.get_status()["checks"]), "mirror_lagging")
