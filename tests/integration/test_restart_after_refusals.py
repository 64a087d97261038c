"""A restart of full disks that have refused more writes than their reserve holds."""

import os

from harness.cluster import BLOCK_SIZE, MIB
from harness.polling import wait_until
from volume_data import assert_contents, write_contents


def restart_after_refusals(start_cluster, erase_runtime_files=lambda: None):
    """Returns the cluster, a connection, and the acknowledged contents, which it has verified."""
    cluster = start_cluster(servers=3, racks=3, disks_per_server=1, disk_size="64MiB")
    servers = cluster.list_process_names("storage")
    cluster.run("disk", "add", "--server", servers[-1], "--size", "64MiB")
    cluster.run("volume", "create", "volume", "--size", "80MiB", "--stripe-width", 20)
    handle, contents = cluster.connect("volume"), os.urandom(55 * MIB)
    write_contents(handle, contents)
    for offset in range(len(contents), handle.get_size(), BLOCK_SIZE):
        handle.aio_pwrite(contents[:BLOCK_SIZE], offset)
    while handle.aio_in_flight():
        handle.poll(-1)

    cluster.kill_processes(*servers)
    erase_runtime_files()
    for server in servers:
        cluster.start_process(server)
    assert_contents(handle, contents)
    return cluster, handle, contents


def assert_three_copies(cluster, handle, contents):
    wait_until(lambda: cluster.get_status()["min_copies"] == 3, "three verified copies")
    assert_contents(handle, contents)
    for offset in range(len(contents), handle.get_size(), BLOCK_SIZE):
        assert handle.pread(BLOCK_SIZE, offset) in (contents[:BLOCK_SIZE], bytes(BLOCK_SIZE))


def test_restarted_full_disks_serve_and_count_their_copies(start_cluster):
    cluster, handle, contents = restart_after_refusals(start_cluster)
    assert_three_copies(cluster, handle, contents)


def test_full_disks_serve_and_count_their_copies_after_a_power_loss(
        start_cluster, erase_runtime_files):
    cluster, handle, contents = restart_after_refusals(start_cluster, erase_runtime_files)
    assert_three_copies(cluster, handle, contents)


def test_added_disks_replace_restarted_full_ones(start_cluster, erase_runtime_files):
    cluster, handle, contents = restart_after_refusals(start_cluster, erase_runtime_files)
    for server in cluster.list_process_names("storage"):
        cluster.run("disk", "add", "--server", server, "--size", "256MiB")
    assert_three_copies(cluster, handle, contents)
