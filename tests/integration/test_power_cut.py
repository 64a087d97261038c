"""The whole site loses power, and some storage servers do not return."""

import os
import re
import time

import nbd
import pytest

from harness.cluster import BLOCK_SIZE, MIB
from harness.polling import wait_until
from volume_data import assert_contents, assert_three_copies, create_filled_volume

VOLUME_SIZE = 32 * MIB
SERVICE_TIMEOUT = 30
ALL_ROLES = ("etcd", "controller", "storage", "gateway")


@pytest.fixture
def site(start_cluster, erase_runtime_files):
    """Returns a cluster of four racks, the contents of its volume, and a function that cuts its
    power and starts all processes but the given servers."""
    cluster = start_cluster(servers=8, racks=4, disks_per_server=1, extent_size="1MiB",
                            grace_period="10m")
    contents = bytearray(create_filled_volume(cluster, "volume", VOLUME_SIZE))
    # This writer ends without a release.
    writer = cluster.connect("volume")
    writer.pwrite(bytes(contents[:BLOCK_SIZE]), 0)
    cluster.wait_until_healthy()

    def cut_power(absent_servers, roles=ALL_ROLES):
        names = [name for role in roles for name in cluster.list_process_names(role)]
        cluster.kill_processes(*names)
        erase_runtime_files()
        for name in names:
            if name not in absent_servers:
                cluster.start_process(name)

    yield cluster, contents, cut_power
    del writer


def list_rack_servers(cluster, server):
    racks = {disk["server"]: disk["rack"] for disk in cluster.list_disks()}
    return {name for name, rack in racks.items() if rack == racks[server]}


def find_wait_check(cluster):
    checks = cluster.get_status()["checks"]
    return next((check for check in checks if check["code"] == "awaited_disks"), None)


def complete_request(handle, cookie):
    deadline = time.monotonic() + SERVICE_TIMEOUT
    while not handle.aio_command_completed(cookie):
        if time.monotonic() > deadline:
            raise TimeoutError(f"no reply within {SERVICE_TIMEOUT=} s")
        handle.poll(100)


def overwrite_block(handle, contents, block_index):
    offset, block = block_index * BLOCK_SIZE, os.urandom(BLOCK_SIZE)
    complete_request(handle, handle.aio_pwrite(block, offset))
    contents[offset:offset + BLOCK_SIZE] = block


def read_block(handle, block_index):
    buffer = nbd.Buffer(BLOCK_SIZE)
    complete_request(handle, handle.aio_pread(buffer, block_index * BLOCK_SIZE))
    return buffer.to_bytearray()


@pytest.mark.parametrize("is_whole_rack", [False, True])
def test_cluster_serves_and_repairs_itself(site, is_whole_rack):
    cluster, contents, cut_power = site
    cluster.run("settings", "set", "--grace-period", "20s")
    cut_power(list_rack_servers(cluster, "storage-0") if is_whole_rack else {"storage-0"})
    handle = cluster.connect("volume")
    for block_index in range(0, VOLUME_SIZE // BLOCK_SIZE, 37):
        offset = block_index * BLOCK_SIZE
        assert read_block(handle, block_index) == contents[offset:offset + BLOCK_SIZE]
        overwrite_block(handle, contents, block_index)
    assert find_wait_check(cluster) is None
    cluster.wait_until_healthy(120)
    assert_contents(handle, contents)
    assert_three_copies(cluster)


@pytest.mark.parametrize("is_rack_absent", [False, True])
def test_only_extents_with_two_absent_members_wait(site, is_rack_absent):
    cluster, contents, cut_power = site
    servers = {disk["id"]: disk["server"] for disk in cluster.list_disks()}
    locations = {}
    for block_index in range(0, VOLUME_SIZE // BLOCK_SIZE, 8):
        location = cluster.locate_block("volume", block_index)
        locations.setdefault(location["extent"], (block_index, location["disks"]))
    absent_servers = {servers[disk] for disk in locations[0][1][:2]}
    if is_rack_absent:
        absent_servers |= list_rack_servers(cluster, min(absent_servers))
    waiting_extents = {extent for extent, (_, disks) in locations.items()
                       if sum(servers[disk] in absent_servers for disk in disks) >= 2}
    # Below 50 servers, restarted controllers confirm no map without a rack and another server.
    cut_power(absent_servers, ("storage", "gateway") if is_rack_absent else ALL_ROLES)

    check = wait_until(lambda: find_wait_check(cluster), "the check awaited_disks")
    assert check["message"].startswith(f"{len(waiting_extents)} extents")
    assert "volume (0" in check["message"]
    handle = cluster.connect("volume")
    buffers = [nbd.Buffer(BLOCK_SIZE) for _ in range(128)]
    waiting_reads = [handle.aio_pread(buffer, 0) for buffer in buffers]
    for extent, (block_index, _) in locations.items():
        if extent not in waiting_extents:
            offset = block_index * BLOCK_SIZE
            assert read_block(handle, block_index) == contents[offset:offset + BLOCK_SIZE]
            overwrite_block(handle, contents, block_index)
    assert not any(map(handle.aio_command_completed, waiting_reads))

    (server,) = re.findall(r"storage-\d+", check["action"])
    cluster.start_process(server)
    for cookie in waiting_reads:
        complete_request(handle, cookie)
    assert_contents(handle, contents)
    assert find_wait_check(cluster) is None
