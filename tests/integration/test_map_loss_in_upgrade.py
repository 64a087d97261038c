"""Recovery of a map that is lost during a rolling upgrade."""

import nbd
import pytest

from harness.cluster import MIB
from test_map_recovery import replace_map, wait_for_check
from upgrade_steps import finish_upgrade, is_mixed, restart_process, use_release
from volume_data import assert_contents, create_filled_volume


def test_servers_of_the_previous_release_take_part_in_the_rebuild(start_cluster):
    with use_release("0.2"):
        cluster = start_cluster(servers=3, racks=3, gateways=1)
        contents = create_filled_volume(cluster, "scans", 4 * MIB)
    for name in cluster.list_process_names("controller"):
        restart_process(cluster, name)
    replace_map(cluster)
    wait_for_check(cluster, "map_lost")
    cluster.run("map", "reconcile")
    assert is_mixed(cluster)
    assert_contents(cluster.connect("scans"), contents)

    for name in cluster.list_process_names("storage") + cluster.list_process_names("gateway"):
        restart_process(cluster, name)
    finish_upgrade(cluster)
    assert_contents(cluster.connect("scans"), contents)


@pytest.mark.xfail(raises=nbd.Error, reason="A rebuilt map has format 2, which refuses 0.1.")
def test_gateway_of_the_first_release_serves_after_the_rebuild(start_cluster, tmp_path):
    with use_release("0.1"):
        cluster = start_cluster(servers=3, racks=3, gateways=1)
        contents = create_filled_volume(cluster, "scans", 4 * MIB)
        cluster.run("map", "backup", tmp_path / "map.backup")
    for name in cluster.list_process_names("controller") + cluster.list_process_names("storage"):
        restart_process(cluster, name)
    replace_map(cluster)
    wait_for_check(cluster, "map_lost")
    cluster.run("map", "restore", tmp_path / "map.backup")
    cluster.run("map", "reconcile")
    assert_contents(cluster.connect("scans"), contents)
