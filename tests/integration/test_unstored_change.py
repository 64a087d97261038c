"""The map is lost before any disk has stored a confirmed change."""

import pytest

from harness.cluster import MIB
from test_map_recovery import replace_map, start_processes, write_random_data


@pytest.mark.xfail(raises=AssertionError, reason="Commands do not wait for the disks.")
def test_confirmed_rename_survives_map_loss_while_servers_are_stopped(cluster):
    cluster.create_volume("scans", MIB)
    handle, _ = write_random_data(cluster, "scans", MIB)
    handle.shutdown()
    cluster.run("volume", "fence", "scans")
    servers = cluster.list_process_names("storage")
    cluster.kill_processes(*servers)
    result = cluster.run("volume", "rename", "scans", "renamed", expected_status=None)
    replace_map(cluster)
    start_processes(cluster, servers)
    cluster.run("map", "reconcile")
    names = [volume["name"] for volume in cluster.run_json("volume", "list")]
    assert result.returncode != 0 or names == ["renamed"]
