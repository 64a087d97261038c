"""A value that a read has returned, after the loss of both disks that held it."""

import os

import nbd

from harness.cluster import BLOCK_SIZE, MIB
from harness.polling import wait_until
from volume_data import create_filled_volume


def repair_from_survivor(cluster, survivor, lost_servers):
    for server in lost_servers:
        cluster.run("sim", "fail", *cluster.list_disk_ids(server))
    cluster.start_process(survivor)
    for server in lost_servers:
        cluster.run("disk", "add", "--server", server)


def check_first_block(handle, expected):
    assert handle.pread(BLOCK_SIZE, 0) == expected, "block=0 differs from an earlier read"


def test_read_value_survives_the_loss_of_two_disks(start_cluster):
    cluster = start_cluster(servers=4, racks=4, disks_per_server=1, disk_size="64MiB", gateways=2)
    create_filled_volume(cluster, "volume", MIB)
    writer, reader = cluster.connect("volume"), cluster.connect("volume", gateway=1)
    writer.pwrite(os.urandom(BLOCK_SIZE), 0)
    block = os.urandom(BLOCK_SIZE)
    disks = cluster.get_disks_by_id()
    survivor, *lost_servers = (disks[disk_id]["server"]
                               for disk_id in cluster.locate_block("volume", 0)["disks"])
    cluster.pause_processes(survivor)
    writer.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(block)), 0)
    writer.poll(10)
    # The writer must not replace the paused member and complete its write.
    cluster.pause_processes("gateway-0")

    def is_write_visible():
        return reader.pread(BLOCK_SIZE, 0) == block

    wait_until(is_write_visible, "a read of the unacknowledged write")
    cluster.kill_processes("gateway-0", survivor)
    repair_from_survivor(cluster, survivor, lost_servers)
    check_first_block(reader, block)


def test_read_waits_after_the_loss_of_two_of_three_disks_until_it_is_accepted(start_cluster):
    cluster = start_cluster(servers=3, racks=3, disks_per_server=1, disk_size="64MiB", gateways=2)
    create_filled_volume(cluster, "volume", MIB)
    writer, reader = cluster.connect("volume"), cluster.connect("volume", gateway=1)
    acknowledged_block, block = os.urandom(BLOCK_SIZE), os.urandom(BLOCK_SIZE)
    writer.pwrite(acknowledged_block, 0)
    cluster.pause_processes("storage-2")
    writer.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(block)), 0)

    def is_write_visible():
        writer.poll(10)
        return reader.pread(BLOCK_SIZE, 0) == block

    wait_until(is_write_visible, "a read of the unacknowledged write")
    cluster.kill_processes("gateway-0", "storage-2")
    repair_from_survivor(cluster, "storage-2", ["storage-0", "storage-1"])
    cookie = reader.aio_pread(nbd.Buffer(BLOCK_SIZE), 0)

    def is_loss_reported():
        return "lost_extents" in [check["code"] for check in cluster.get_status()["checks"]]

    wait_until(is_loss_reported, "the check lost_extents")
    reader.poll(1000)
    wait_until(is_loss_reported, "the check lost_extents after the survivor's return")
    assert not reader.aio_command_completed(cookie), "the survivor lacks the value that was read"

    cluster.run("volume", "accept-loss", "volume")
    assert reader.pread(BLOCK_SIZE, 0) == acknowledged_block


def test_discarded_write_stays_discarded_after_the_loss_of_two_disks(start_cluster):
    cluster = start_cluster(servers=4, racks=4, disks_per_server=1, disk_size="64MiB", gateways=2,
                            extent_size="1MiB")
    cluster.create_volume("volume", 16 * MIB)
    disks = cluster.get_disks_by_id()
    survivor_id, *lost_ids = cluster.locate_block("volume", 0)["disks"]
    survivor, *lost_servers = (disks[disk_id]["server"] for disk_id in (survivor_id, *lost_ids))
    # A step of 17 blocks reaches every extent, with and without stripes.
    writable_index = next(index for index in range(17, 256, 17)
                          if survivor_id not in cluster.locate_block("volume", index)["disks"])
    former_writer = cluster.connect("volume")
    former_writer.pwrite(os.urandom(BLOCK_SIZE), writable_index * BLOCK_SIZE)
    cluster.pause_processes(*lost_servers)
    former_writer.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(os.urandom(BLOCK_SIZE))), 0)

    def is_write_stored():
        former_writer.poll(10)
        return cluster.get_disk(survivor_id)["used_bytes"] >= BLOCK_SIZE

    wait_until(is_write_stored, f"the unacknowledged write on {survivor_id}")
    cluster.kill_processes("gateway-0", survivor, *lost_servers)
    for server in lost_servers:
        cluster.start_process(server)
    owner = cluster.connect("volume", gateway=1)
    owner.pwrite(os.urandom(BLOCK_SIZE), writable_index * BLOCK_SIZE)
    assert owner.pread(BLOCK_SIZE, 0) == bytes(BLOCK_SIZE)
    repair_from_survivor(cluster, survivor, lost_servers)
    check_first_block(owner, bytes(BLOCK_SIZE))
