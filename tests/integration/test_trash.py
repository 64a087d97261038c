"""Deleting, restoring, purging and renaming volumes."""

import nbd
import pytest

from harness.cluster import BLOCK_SIZE, MIB
from harness.polling import wait_until
from volume_data import assert_contents, assert_three_copies, create_filled_volume, get_used_bytes


def wait_for_release(cluster, name):
    wait_until(lambda: cluster.run_json("volume", "show", name)["owner"] is None, "the release")


def create_deleted_volume(cluster, name):
    contents = create_filled_volume(cluster, name, MIB)
    wait_for_release(cluster, name)
    disks = cluster.locate_block(name, 0)["disks"]
    volume_id = cluster.run_json("volume", "delete", name)["id"]
    assert isinstance(volume_id, str), "a JSON number above 2^53 loses digits in jq and JavaScript"
    return contents, disks, volume_id


def is_write_refused(handle):
    try:
        handle.pwrite(b"a" * BLOCK_SIZE, 0)
    except nbd.Error:
        return True
    return False


@pytest.mark.parametrize("is_shared", [False, True])
def test_forced_deletion_stops_the_writer_and_keeps_its_data(module_cluster, is_shared):
    cluster, name = module_cluster, f"used-{is_shared}"
    cluster.create_volume(name, MIB, shared=is_shared)
    handle = cluster.connect(name)
    assert not is_write_refused(handle)
    if not is_shared:
        owner = cluster.run_json("volume", "show", name)["owner"]
        for arguments in (["delete", name], ["delete", name, "--purge"], ["rename", name, "new"]):
            assert owner in cluster.run("volume", *arguments, expected_status=1).stderr
    cluster.run("volume", "delete", name, "--force")
    wait_until(lambda: is_write_refused(handle), "a refused write")
    cluster.run("volume", "restore", name)
    assert is_write_refused(handle)
    assert_contents(cluster.connect(name), b"a" * BLOCK_SIZE)
    if not is_shared:
        cluster.run("volume", "unfence", name, owner)
    assert not is_write_refused(cluster.connect(name))
    kinds = [event["kind"] for event in cluster.run_json("events") if name in event["message"]]
    assert {"deleted", "restored"} <= set(kinds)


def test_trashed_volumes_are_drained_repaired_and_purged_separately(cluster):
    first_contents, disks, first_id = create_deleted_volume(cluster, "scans")
    create_deleted_volume(cluster, "scans")
    cluster.create_volume("scans", MIB)
    assert_contents(cluster.connect("scans"), bytes(MIB))
    cluster.run("sim", "fail", disks[0])
    cluster.run("disk", "drain", *disks[1:], "--wait")
    assert_three_copies(cluster)

    assert "--id" in cluster.run("volume", "purge", "scans", expected_status=1).stderr
    restore = ("volume", "restore", "scans", "--id", first_id)
    assert "--as" in cluster.run(*restore, expected_status=1).stderr
    cluster.run(*restore, "--as", "first")
    (remaining,) = cluster.run_json("volume", "trash")
    assert remaining["remaining_seconds"] == 7 * 24 * 3600
    cluster.run("volume", "purge", "scans")
    wait_until(lambda: get_used_bytes(cluster) == 3 * MIB, "the release of the purged space")
    cluster.run("volume", "purge", "scans", expected_status=1)
    assert_contents(cluster.connect("first"), first_contents)


def test_renamed_volume_keeps_its_data_and_frees_its_name(module_cluster):
    cluster = module_cluster
    contents = create_filled_volume(cluster, "before", MIB)
    wait_for_release(cluster, "before")
    cluster.run("volume", "rename", "before", "after")
    cluster.create_volume("before", MIB)
    assert_contents(cluster.connect("after"), contents)
    assert_contents(cluster.connect("before"), bytes(MIB))
    assert not is_write_refused(cluster.connect("after"))
    for name in ("after", "a/b"):
        cluster.run("volume", "rename", "before", name, expected_status=1)
