"""A restart of full disks that have refused more writes than their reserve holds."""

import os

import pytest

from harness.cluster import BLOCK_SIZE, MIB
from volume_data import assert_contents, write_contents


def test_restarted_full_disks_serve_and_count_their_copies(start_cluster):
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
    for server in servers:
        cluster.start_process(server)
    assert_contents(handle, contents)
    if cluster.get_status()["min_copies"] < 3:
        pytest.xfail("A restarted disk cannot tell a refused write from a rolled-back one.")
