"""A server restarts while another one with the same extent is dead."""

import os
import shutil
import time

import nbd
import pytest

from harness.cluster import BLOCK_SIZE, MIB

READ_TIMEOUT = 10


class ReadTimeout(Exception):
    pass


def read_block(handle):
    buffer = nbd.Buffer(BLOCK_SIZE)
    cookie = handle.aio_pread(buffer, 0)
    deadline = time.monotonic() + READ_TIMEOUT
    while not handle.aio_command_completed(cookie):
        if time.monotonic() > deadline:
            raise ReadTimeout(f"no reply within {READ_TIMEOUT=} s")
        handle.poll(100)
    return buffer.to_bytearray()


def connect_volume(start_cluster):
    cluster = start_cluster(servers=3, racks=3, disks_per_server=1, disk_size="64MiB")
    cluster.create_volume("volume", MIB)
    return cluster, cluster.connect("volume")


@pytest.mark.parametrize("is_power_loss", [False, True])
def test_restarted_server_serves_reads(start_cluster, erase_runtime_files, is_power_loss):
    cluster, handle = connect_volume(start_cluster)
    block = os.urandom(BLOCK_SIZE)
    handle.pwrite(block, 0)
    cluster.wait_until_healthy()
    cluster.kill_processes("storage-0", "storage-1")
    if is_power_loss:
        erase_runtime_files()
    cluster.start_process("storage-1")
    assert read_block(handle) == block


def roll_back_one_of_two_stopped_servers(cluster, handle):
    """Stops storage-0 and storage-1, and returns the acknowledged block that the latter loses."""
    handle.pwrite(os.urandom(BLOCK_SIZE), 0)
    cluster.wait_until_healthy()
    directory, image = cluster.directory / "storage-1", cluster.directory / "image"
    cluster.pause_processes("storage-1")
    shutil.copytree(directory, image)
    cluster.resume_processes("storage-1")
    block = os.urandom(BLOCK_SIZE)
    handle.pwrite(block, 0)
    cluster.kill_processes("storage-0", "storage-1")
    shutil.rmtree(directory)
    image.rename(directory)
    return block


def test_rolled_back_server_catches_up_from_the_running_one(start_cluster):
    cluster, handle = connect_volume(start_cluster)
    block = roll_back_one_of_two_stopped_servers(cluster, handle)
    cluster.start_process("storage-1")
    assert read_block(handle) == block


def test_rolled_back_server_waits_for_a_second_restarted_one(start_cluster, erase_runtime_files):
    cluster, handle = connect_volume(start_cluster)
    block = roll_back_one_of_two_stopped_servers(cluster, handle)
    cluster.kill_processes("storage-2")
    erase_runtime_files()
    cluster.start_process("storage-1")
    with pytest.raises(ReadTimeout):
        read_block(handle)
    cluster.start_process("storage-2")
    assert read_block(handle) == block
