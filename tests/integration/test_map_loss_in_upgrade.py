"""Recovery of a map that is lost during a rolling upgrade."""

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
