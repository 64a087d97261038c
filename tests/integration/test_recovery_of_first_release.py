"""Map recoveries that began under release 0.1, or that return to its format."""

from data_directories import restore_snapshot, save_snapshot
from harness.cluster import MIB
from harness.polling import wait_until
from test_map_recovery import replace_map, wait_for_check
from upgrade_steps import finish_upgrade, restart_process, use_release
from volume_data import assert_contents, create_filled_volume


def upgrade_processes(cluster, *roles):
    for role in roles:
        for name in cluster.list_process_names(role):
            restart_process(cluster, name)


def test_disk_frees_moved_extents_of_a_map_that_the_first_release_rebuilt(start_cluster, tmp_path):
    with use_release("0.1"):
        cluster = start_cluster(
            servers=4, racks=4, disks_per_server=1, gateways=1, grace_period="1h")
        contents = create_filled_volume(cluster, "scans", 8 * MIB)
        cluster.run("map", "backup", tmp_path / "map.backup")
        replace_map(cluster)
        cluster.run("map", "restore", tmp_path / "map.backup")
        wait_until(lambda: cluster.run("map", "reconcile", expected_status=None).returncode == 0)
    upgrade_processes(cluster, "controller", "storage")
    disk = cluster.get_disk(cluster.locate_block("scans", 0)["disks"][0])
    cluster.kill_processes(disk["server"])
    cluster.run("disk", "drain", disk["id"], "--wait")
    cluster.start_process(disk["server"])
    wait_until(lambda: cluster.get_disk(disk["id"])["state"] == "drained", "the disk's return")
    wait_until(lambda: cluster.get_disk(disk["id"])["used_bytes"] == 0, "the freed copies")
    cluster.run("map", "reconcile")
    assert_contents(cluster.connect("scans"), contents)


def test_map_is_rebuilt_from_an_image_of_format_1_after_an_earlier_loss(start_cluster):
    with use_release("0.1"):
        cluster = start_cluster(servers=3, racks=3, disks_per_server=1, gateways=1)
        contents = create_filled_volume(cluster, "scans", 4 * MIB)
    for name in cluster.list_process_names("etcd"):
        save_snapshot(cluster, name)
    upgrade_processes(cluster, "controller", "storage", "gateway")
    finish_upgrade(cluster)
    wait_until(lambda: "map_not_on_disks" not in str(cluster.get_status()["checks"]))
    replace_map(cluster)
    wait_for_check(cluster, "map_lost")
    cluster.run("map", "reconcile")
    cluster.wait_until_healthy()
    replace_map(cluster, restore_snapshot)
    wait_for_check(cluster, "map_recovering")
    cluster.run("map", "reconcile", "--timeout", "60s")
    assert_contents(cluster.connect("scans"), contents)
