"""A start of the whole cluster without one of its control machines."""

import re
from pathlib import Path

import pytest

from data_directories import empty_data_directory
from harness.cluster import MIB
from harness.polling import wait_until
from volume_data import assert_contents, create_filled_volume


def test_status_names_the_command_that_starts_etcd_without_a_member(cluster):
    contents = create_filled_volume(cluster, "volume", 4 * MIB)
    names = [name for role in ("etcd", "controller", "storage", "gateway")
             for name in cluster.list_process_names(role)]
    cluster.kill_processes(*names)
    for name in ("etcd-0", "etcd-1", "controller-0", "controller-1"):
        cluster.start_process(name)

    def find_command():
        return re.search("`touch (.+?)`", cluster.run("status", expected_status=1).stderr)

    Path(wait_until(find_command, "a command in the error of `evac status`")[1]).touch()
    for name in cluster.list_process_names("storage") + cluster.list_process_names("gateway"):
        cluster.start_process(name)
    assert_contents(cluster.connect("volume"), contents)


@pytest.mark.parametrize("has_empty_member", [False, True])
def test_five_etcd_members_serve_without_a_rack_and_an_operator(start_cluster, has_empty_member):
    cluster = start_cluster(servers=5, racks=5, etcd_members=5)
    contents = create_filled_volume(cluster, "volume", 4 * MIB)
    names = [name for role in ("etcd", "controller", "storage", "gateway")
             for name in cluster.list_process_names(role)]
    cluster.kill_processes(*names)
    if has_empty_member:
        empty_data_directory(cluster, "etcd-3")
    for name in names:
        if name not in ("etcd-0", "controller-0", "storage-0"):
            cluster.start_process(name)

    def find_volume():
        return "volume" in cluster.run("volume", "list", expected_status=None).stdout.split()

    wait_until(find_volume, "the volume in the map")
    assert_contents(cluster.connect("volume"), contents)
    create_filled_volume(cluster, "later", MIB)
    for name in ("etcd-0", "controller-0", "storage-0"):
        cluster.start_process(name)
    cluster.wait_until_healthy()
