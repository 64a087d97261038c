"""A command changes only what the operator has named, and only in the real map."""

from data_directories import get_data_directory
from test_map_recovery import replace_map, wait_for_check


def test_new_files_leave_their_neighbours_unchanged(module_cluster):
    directory = get_data_directory(module_cluster, "storage-0")
    neighbours = [directory / name for name in ("added.new", "added.faults.new", "backup.tmp")]
    for path in neighbours:
        path.write_text("last copy")
    module_cluster.run("disk", "add", "--server", "storage-0", "--path", directory / "added")
    module_cluster.run("map", "backup", directory / "backup")
    assert [path.exists() and path.read_text() for path in neighbours] == ["last copy"] * 3


def test_disk_is_not_added_at_the_address_of_another_server(module_cluster, tmp_path):
    address = module_cluster.get_process("storage-1")["address"]
    result = module_cluster.run("disk", "add", "--server", "storage-0", "--address", address,
                                "--path", tmp_path / "disk", expected_status=1)
    assert "belongs to server storage-1" in result.stderr
    assert not (tmp_path / "disk").exists()


def test_statistics_without_etcd_show_volumes_but_claim_no_absence(start_cluster):
    cluster = start_cluster(servers=3, racks=3, gateways=1)
    cluster.create_volume("scans", "1MiB")
    cluster.connect("scans").pwrite(b"scan", 0)
    cluster.kill_processes("etcd-0", "etcd-1", "etcd-2")
    assert [row["name"] for row in cluster.run_json("volume", "stats")] == ["scans"]
    assert "etcd" in cluster.run("volume", "stats", "other", expected_status=1).stderr


def test_cluster_up_with_a_lost_map_leaves_the_cluster_reconcilable(start_cluster):
    cluster = start_cluster(servers=3, racks=3, gateways=1)
    cluster.create_volume("scans", "1MiB")
    cluster.connect("scans").pwrite(b"scan", 0)
    replace_map(cluster)
    cluster.run("cluster", "down")
    assert "map reconcile" in cluster.run("cluster", "up", expected_status=1).stderr
    cluster.run("map", "reconcile")
    cluster.run("cluster", "up")
    assert cluster.connect("scans").pread(4, 0) == b"scan"


def test_lost_map_refuses_settings_and_statistics(start_cluster):
    cluster = start_cluster(servers=3, racks=3, gateways=1)
    cluster.create_volume("scans", "1MiB")
    replace_map(cluster)
    wait_for_check(cluster, "map_lost")
    for command in ("evacuation pause", "settings set --grace-period 2h", "volume stats"):
        assert "map reconcile" in cluster.run(*command.split(), expected_status=1).stderr
