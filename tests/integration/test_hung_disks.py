"""Hung disks among the five of one thread, and extents that have lost every disk."""

import os

from harness.cluster import BLOCK_SIZE, MIB
from harness.polling import wait_until
from recorded_load import record_load
from volume_data import (
    assert_contents, assert_three_copies, create_filled_volume, wait_for_all_controllers,
)

LAYOUT = {"servers": 5, "racks": 5, "disks_per_server": 5, "threads": 1, "disk_size": "64MiB",
          "extent_size": "1MiB", "grace_period": "10m"}


def list_check_codes(cluster):
    return [check["code"] for check in cluster.get_status()["checks"]]


def test_fsck_names_a_stalled_disk(start_cluster):
    cluster = start_cluster(servers=4, racks=4, disks_per_server=1)
    cluster.run("sim", "hang", "disk-1")
    create_filled_volume(cluster, "volume", 8 * MIB)
    wait_until(lambda: "stalled_disks" in list_check_codes(cluster), "the check stalled_disks")
    errors = cluster.run_json("fsck", expected_status=1)["errors"]
    assert any("metadata of disk-1" in error and "stalled" in error for error in errors)


def test_hung_disks_are_drained_and_repaired_under_load(start_cluster):
    cluster = start_cluster(**LAYOUT)
    with record_load(cluster) as load:
        first_id = cluster.locate_block("ordinary", 0)["disks"][0]
        cluster.run("sim", "hang", first_id)
        load.ordinary.write_all_blocks()
        wait_for_all_controllers(
            cluster, lambda client: "stalled_disks" in list_check_codes(client), "stalled_disks")
        assert cluster.get_disk(first_id)["stalled"]
        assert cluster.get_status()["min_copies"] <= 2
        cluster.run("disk", "drain", first_id, "--wait")

        hung_ids = set(cluster.locate_block("ordinary", 0)["disks"][:2])
        cluster.run("sim", "hang", *hung_ids)
        wait_until(lambda: hung_ids.isdisjoint(cluster.locate_block("ordinary", 0)["disks"]),
                   "the repair of an extent with two hung copies")
        load.wait_for_progress()
        wait_until(lambda: cluster.run("disk", "fail", *hung_ids,
                                       expected_status=None).returncode == 0, "`disk fail`")
        cluster.wait_until_healthy()
        # The held writes complete now.
        cluster.run("sim", "heal", first_id)
        load.wait_for_progress()


def test_accepted_loss_lists_the_ranges_and_frees_the_disks(start_cluster):
    cluster = start_cluster(**LAYOUT)
    contents = bytearray(create_filled_volume(cluster, "volume", 8 * MIB))
    assert cluster.run_json("volume", "accept-loss", "volume") == []
    extents = [cluster.locate_block("volume", index * MIB // BLOCK_SIZE)["disks"]
               for index in range(8)]
    lost_ids = extents[3]
    # The hang keeps a repair from saving the extent between the deaths.
    cluster.run("sim", "hang", *lost_ids)
    assert cluster.run_json("volume", "accept-loss", "volume") == []
    cluster.run("sim", "fail", *lost_ids)
    wait_until(lambda: "lost_extents" in list_check_codes(cluster), "the check lost_extents")

    ranges = cluster.run_json("volume", "accept-loss", "volume", "--dry-run")
    offsets = [offset for lost in ranges
               for offset in range(lost["offset"], lost["offset"] + lost["length"], MIB)]
    assert offsets == [index * MIB for index, disks in enumerate(extents) if disks == lost_ids]
    cluster.run("disk", "remove", *lost_ids, expected_status=1)
    assert cluster.run_json("volume", "accept-loss", "volume") == ranges
    assert sum(event["kind"] == "lost" for event in cluster.run_json("events")) == len(offsets)

    handle = cluster.connect("volume")
    for offset in offsets:
        assert handle.pread(MIB, offset) == bytes(MIB)
        contents[offset:offset + MIB] = os.urandom(MIB)
        handle.pwrite(bytes(contents[offset:offset + MIB]), offset)
    assert_contents(handle, contents)
    assert_three_copies(cluster)
    cluster.run("disk", "remove", *lost_ids)
