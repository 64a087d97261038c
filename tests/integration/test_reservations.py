"""Used space by volume, and reservations beside a volume that takes all other space."""

import os
import random
from concurrent.futures import ThreadPoolExecutor

import nbd
import pytest

from harness.cluster import BLOCK_SIZE, MIB
from harness.polling import wait_until
from test_map_recovery import wait_for_check
from volume_data import assert_contents, assert_intact_copies, create_filled_volume, write_contents

RESERVED_SIZE = 24 * MIB


def create_reserved_volume(cluster, name="reserved", size=RESERVED_SIZE):
    return cluster.run_json("volume", "create", name, size=f"{size // MIB}MiB", reserve=True)


def write_until_refused(handle):
    """Skips the rest of each MiB in which a write is refused, until several are."""
    block, refusal_count = os.urandom(BLOCK_SIZE), 0
    for start in range(0, handle.get_size(), MIB):
        try:
            for offset in range(start, start + MIB, BLOCK_SIZE):
                handle.pwrite(block, offset)
        except nbd.Error as error:
            assert error.errno == "ENOSPC"
            refusal_count += 1
            if refusal_count == 3:
                return
    pytest.fail("the thin volume did not fill the cluster")


def write_whole_volume(handle):
    contents = os.urandom(handle.get_size())
    write_contents(handle, contents)
    assert_contents(handle, contents)


def list_used_bytes(cluster):
    return {volume["name"]: volume["used_bytes"] for volume in cluster.run_json("volume", "list")}


def test_reservation_outlasts_restarts_trims_and_an_outage_of_the_controllers(start_cluster):
    cluster = start_cluster(servers=3, racks=3, disks_per_server=1, extent_size="4MiB")
    create_reserved_volume(cluster)
    cluster.create_volume("thin", 256 * MIB)
    cluster.stop_all()
    cluster.start_all()
    reserved, thin = cluster.connect("reserved"), cluster.connect("thin")
    reserved.pwrite(os.urandom(8 * MIB), 0)
    reserved.trim(8 * MIB, 0)
    thin.pwrite(os.urandom(BLOCK_SIZE), 0)
    cluster.kill_processes(*cluster.list_process_names("controller"))
    write_until_refused(thin)
    write_whole_volume(reserved)

    cluster.start_all()
    capacity = cluster.list_disks()[0]["capacity_bytes"]
    used = list_used_bytes(cluster)
    assert used["reserved"] == RESERVED_SIZE
    assert used["thin"] + RESERVED_SIZE >= 0.85 * capacity


def test_reservation_follows_a_drain_and_a_repair(start_cluster):
    cluster = start_cluster(servers=6, racks=6, disks_per_server=1, extent_size="4MiB")
    create_reserved_volume(cluster)
    drained_id, failed_id = cluster.locate_block("reserved", 0)["disks"][:2]
    cluster.run("sim", "fail", failed_id)
    cluster.run("disk", "drain", drained_id, "--wait")
    cluster.wait_until_healthy()
    cluster.create_volume("thin", 256 * MIB)
    write_until_refused(cluster.connect("thin"))

    # A drain finds no room although the reserved volume has written nothing.
    cluster.run("disk", "drain", cluster.locate_block("reserved", 0)["disks"][0])
    wait_until(lambda: cluster.get_status()["extents_blocked"], "extents_blocked > 0")
    write_whole_volume(cluster.connect("reserved"))
    assert_intact_copies(cluster)


def test_thin_volumes_that_move_off_full_disks_take_no_reserved_space(start_cluster):
    cluster = start_cluster(extent_size="4MiB")
    create_reserved_volume(cluster, size=80 * MIB)
    names = [f"thin-{index}" for index in range(4)]
    for name in names:
        cluster.create_volume(name, 256 * MIB)

    def write_at_random_until_refused(name):
        handle, generator, refusal_count = cluster.connect(name), random.Random(name), 0
        data = os.urandom(MIB)
        while refusal_count < 6:
            try:
                handle.pwrite(data, generator.randrange(256) * MIB)
            except nbd.Error as error:
                assert error.errno == "ENOSPC"
                refusal_count += 1

    cluster.run("disk", "drain", cluster.locate_block("reserved", 0)["disks"][0])
    with ThreadPoolExecutor(len(names)) as executor:
        list(executor.map(write_at_random_until_refused, names))
    write_whole_volume(cluster.connect("reserved"))


def test_reservations_are_refused_beyond_the_free_space(start_cluster):
    # One server has twice the space of the others, so the sum of the free space says too little.
    cluster = start_cluster(servers=3, racks=3, disks_per_server=1)
    cluster.run("disk", "add", "--server", "storage-0")

    def assert_refused(*arguments):
        assert "no space to reserve" in cluster.run("volume", *arguments, expected_status=1).stderr

    for size in ("1GiB", "60MiB"):
        assert_refused("create", "reserved", "--size", size, "--reserve")
    assert create_reserved_volume(cluster)["reserved_bytes"] == RESERVED_SIZE
    create_filled_volume(cluster, "other", 20 * MIB)
    cluster.run("volume", "grow", "other", "--size", "40MiB")
    assert_refused("reserve", "other")
    assert_refused("grow", "reserved", "--size", "40MiB")
    volume = cluster.run_json("volume", "grow", "reserved", size="30MiB")
    assert volume["size_bytes"] == volume["reserved_bytes"] == 30 * MIB
    assert len(cluster.run_json("volume", "extents", "reserved")) == 30

    assert cluster.run_json("volume", "unreserve", "reserved")["reserved_bytes"] == 0
    assert cluster.run_json("volume", "reserve", "other")["reserved_bytes"] == 40 * MIB
    write_until_refused(cluster.connect("reserved"))
    write_whole_volume(cluster.connect("other"))


def test_repair_outranks_a_reservation_and_status_says_so(start_cluster):
    cluster = start_cluster(servers=4, racks=4, disks_per_server=1)
    create_reserved_volume(cluster, size=32 * MIB)
    contents = create_filled_volume(cluster, "thin", 36 * MIB)
    disk = cluster.list_disks()[0]
    cluster.run("sim", "fail", disk["id"])
    wait_for_check(cluster, "reservation_at_risk")
    wait_until(lambda: cluster.get_status()["min_copies"] == 3, "min_copies=3")
    assert_contents(cluster.connect("thin"), contents)

    cluster.run("disk", "add", "--server", disk["server"])
    wait_until(lambda: "reservation_at_risk" not in cluster.run("status", "--json").stdout,
               "the end of the check reservation_at_risk")
    write_whole_volume(cluster.connect("reserved"))


def test_used_space_counts_each_block_once_while_servers_are_down(cluster):
    create_filled_volume(cluster, "full", 12 * MIB)
    cluster.create_volume("sparse", 64 * MIB)
    handle = cluster.connect("sparse")
    for offset in range(0, 64 * MIB, 4 * MIB):
        handle.pwrite(b"data", offset)
    expected = {"full": 12 * MIB, "sparse": 16 * BLOCK_SIZE}
    assert list_used_bytes(cluster) == expected
    disk_ids = cluster.locate_block("full", 0)["disks"]
    holders = [cluster.get_disk(disk_id)["server"] for disk_id in disk_ids]
    cluster.kill_processes(*holders[:2])
    wait_until(lambda: list_used_bytes(cluster) == expected, f"used_bytes={expected}")
    cluster.kill_processes(holders[2])
    assert "at least" in cluster.run("volume", "list").stdout
    cluster.start_all()
    cluster.run("volume", "delete", "full")
    wait_until(lambda: cluster.run_json("volume", "trash")[0]["used_bytes"] == 12 * MIB,
               "the used space of the trashed volume")
