"""Two groups of three servers store different histories of the map, which a rebuild then joins."""

import pytest

from harness.cluster import MIB
from harness.polling import wait_until
from test_map_recovery import replace_map, start_processes

EXTENT_SIZE = MIB


class DeletionUndone(Exception):
    """A deleted volume has left the trash without `volume restore`."""


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(servers=6, disks_per_server=1, racks=6, extent_size="1MiB")


def split_servers(cluster, volume):
    """Returns the servers that hold block 0 of `volume`, and the other servers."""
    disk_ids = cluster.locate_block(volume, 0)["disks"]
    holders = [cluster.get_disk(disk_id)["server"] for disk_id in disk_ids]
    return holders, sorted(set(cluster.list_process_names("storage")) - set(holders))


def wait_for_online_servers(cluster, servers):
    def has_expected_servers():
        if cluster.run("disk", "list", expected_status=None).returncode != 0:
            return False
        disks = cluster.list_disks()
        return {disk["server"] for disk in disks if disk["state"] != "offline"} == set(servers)

    wait_until(has_expected_servers, f"exactly {servers} are online")


@pytest.mark.xfail(raises=DeletionUndone, reason="a missed change restores the volume")
def test_missed_rename_does_not_undo_later_deletion(cluster):
    cluster.create_volume("scans", 8 * EXTENT_SIZE)
    current_servers, outdated_servers = split_servers(cluster, "scans")
    cluster.kill_processes(*outdated_servers)
    # The rename takes effect, but its status reports the unreachable servers.
    assert "has been renamed" in cluster.run(
        "volume", "rename", "scans", "renamed", expected_status=1
    ).stderr
    cluster.kill_processes(*current_servers)
    replace_map(cluster)
    start_processes(cluster, outdated_servers)
    cluster.run("map", "reconcile", "--allow-incomplete", expected_status=1)
    cluster.run("volume", "delete", "scans", "--force")
    assert cluster.run_json("volume", "list") == []

    start_processes(cluster, current_servers)
    wait_for_online_servers(cluster, current_servers + outdated_servers)
    cluster.run("map", "reconcile")
    if volumes := cluster.run_json("volume", "list"):
        raise DeletionUndone(f"`volume list` shows {volumes}")
