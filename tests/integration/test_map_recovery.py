"""Recovery from the loss or rollback of all etcd members."""

import os
import shutil

import nbd
import pytest

from harness.cluster import BLOCK_SIZE, MIB
from harness.polling import wait_until
from harness.programs import REPOSITORY_ROOT
from data_directories import empty_data_directory, restore_snapshot, save_snapshot
from cluster_images import IMAGE_OPTIONS, IMAGES, compute_contents


def replace_map(cluster, replace_directory=empty_data_directory):
    etcd_names = cluster.list_process_names("etcd")
    names = etcd_names + cluster.list_process_names("controller")
    cluster.kill_processes(*names)
    for name in etcd_names:
        replace_directory(cluster, name)
    start_processes(cluster, names)


def start_processes(cluster, names):
    for name in names:
        cluster.start_process(name)


def write_random_data(cluster, volume, size):
    data = os.urandom(size)
    handle = cluster.connect(volume)
    handle.pwrite(data, 0)
    return handle, data


def wait_for_check(cluster, code):
    def is_reported():
        return code in [check["code"] for check in cluster.get_status()["checks"]]

    wait_until(is_reported, f"the health check {code}")


def describe_cluster(cluster):
    disks = [(disk["id"], disk["server"], disk["state"]) for disk in cluster.list_disks()]
    return disks, cluster.run_json("volume", "list"), cluster.run_json("settings")


@pytest.mark.parametrize("is_rollback", [False, True])
def test_disks_alone_recover_moves_volumes_and_drains(cluster, is_rollback):
    cluster.create_volume("scans", 8 * MIB)
    write_random_data(cluster, "scans", 8 * MIB)
    for name in cluster.list_process_names("etcd") if is_rollback else []:
        save_snapshot(cluster, name)
    cluster.run("disk", "add", "--server", cluster.list_process_names("storage")[0])
    cluster.run("disk", "drain", *cluster.locate_block("scans", 0)["disks"], "--wait")
    cluster.run("settings", "set", "--rebalancing=off")
    cluster.run("volume", "grow", "scans", "--size", "16MiB")
    old_writer, scans = write_random_data(cluster, "scans", 12 * MIB)
    cluster.create_volume("later", 4 * MIB, shared=True)
    _, later = write_random_data(cluster, "later", 2 * MIB)
    description = describe_cluster(cluster)

    servers = cluster.list_process_names("storage") if is_rollback else []
    cluster.kill_processes(*servers)
    replace_map(cluster, restore_snapshot if is_rollback else empty_data_directory)
    start_processes(cluster, servers)
    wait_for_check(cluster, "map_recovering" if is_rollback else "map_lost")
    assert "evac map reconcile" in cluster.run_json("fsck", expected_status=1)["errors"][0]
    assert cluster.run_json("map", "reconcile")["notes"] == []
    cluster.wait_until_healthy()

    assert describe_cluster(cluster) == description
    with pytest.raises(nbd.Error):
        old_writer.pwrite(bytes(BLOCK_SIZE), 0)
    assert cluster.connect("scans").pread(16 * MIB, 0) == scans + bytes(4 * MIB)
    assert cluster.connect("later").pread(len(later), 0) == later
    _, rewritten = write_random_data(cluster, "scans", MIB)
    assert cluster.connect("scans", gateway=1).pread(MIB, 0) == rewritten
    assert cluster.run_json("fsck")["min_copies"] == 3


def test_commands_name_a_lost_map_before_and_after_a_server_has_reached_it(cluster):
    disk_id, servers = cluster.list_disk_ids()[0], cluster.list_process_names("storage")
    cluster.kill_processes(*servers)
    replace_map(cluster)
    wait_until(lambda: cluster.run("status", expected_status=None).returncode == 0, "a status")
    report = cluster.run_json("fsck", expected_status=1)
    assert report["min_copies"] == 0 and "lists no disks" in report["errors"][0]
    assert "map reconcile" in cluster.run("disk", "wait", disk_id, expected_status=1).stderr
    start_processes(cluster, servers)
    wait_for_check(cluster, "map_lost")
    assert "map reconcile" in cluster.run("disk", "wait", disk_id, expected_status=1).stderr


def test_extent_on_missing_disks_returns_errors_until_they_return(cluster):
    cluster.create_volume("scans", 8 * MIB)
    _, scans = write_random_data(cluster, "scans", 8 * MIB)
    holders = cluster.locate_block("scans", 0)["disks"]
    extent_count = len(cluster.run_json("volume", "extents", "scans"))
    servers = [cluster.get_disk(disk)["server"] for disk in holders]
    cluster.kill_processes(*servers)
    replace_map(cluster)

    report = cluster.run_json("map", "reconcile", "--allow-incomplete", expected_status=1)
    assert [volume["name"] for volume in report["incomplete_volumes"]] == ["scans"]
    for gateway in range(2):
        with pytest.raises(nbd.Error) as failure:
            cluster.connect("scans", gateway).pread(BLOCK_SIZE, 0)
        assert failure.value.errno == "EIO"
    assert cluster.get_status()["health"] == "critical"
    cluster.run("fsck", expected_status=1)
    extents = cluster.run_json("volume", "extents", "scans")
    assert len(extents) == extent_count and extents[0]["unconfirmed"]

    start_processes(cluster, servers)
    for disk in holders:
        cluster.wait_for_disk_state(disk, "active")
    cluster.run("map", "reconcile")
    assert cluster.connect("scans").pread(len(scans), 0) == scans


def test_disks_of_format_1_need_a_backup_and_unwritten_extents_an_acceptance(
    start_cluster, tmp_path
):
    cluster = start_cluster(**IMAGE_OPTIONS)
    other_backup = tmp_path / "other.backup"
    cluster.run("map", "backup", other_backup)
    cluster.stop_all()
    image_path = REPOSITORY_ROOT / "tests/data/cluster-format-1.tar.xz"
    shutil.unpack_archive(image_path, tmp_path / "image")
    for process in cluster.list_processes("storage"):
        shutil.rmtree(process["data_directory"])
        shutil.move(tmp_path / "image" / process["name"], process["data_directory"])
    for name in cluster.list_process_names("etcd"):
        empty_data_directory(cluster, name)
    start_processes(cluster, cluster.list_process_names())
    wait_for_check(cluster, "map_lost")

    refusal = cluster.run("map", "restore", other_backup, expected_status=1)
    assert "the disks belong to" in refusal.stderr
    assert "evac map restore" in cluster.run("map", "reconcile", expected_status=1).stderr
    cluster.run("map", "restore", REPOSITORY_ROOT / "tests/data/cluster-format-1.backup")
    report = cluster.run_json("map", "reconcile", expected_status=1)
    assert [volume["extents"] for volume in report["incomplete_volumes"]] == [1, 1]
    for volume in ("ordinary", "shared"):
        cluster.run("volume", "accept-loss", volume)
        contents = compute_contents(volume, IMAGES["format-1"].block_count)
        assert cluster.connect(volume).pread(len(contents), 0) == contents
    assert "another file" in cluster.run("map", "backup", other_backup, expected_status=1).stderr


def test_restore_refuses_map_in_use_and_damaged_backup(cluster, tmp_path):
    backup_path = tmp_path / "map.backup"
    cluster.run("map", "backup", backup_path)
    assert "in use" in cluster.run("map", "restore", backup_path, expected_status=1).stderr
    backup_path.write_bytes(backup_path.read_bytes()[:-9])
    assert "damaged" in cluster.run("map", "restore", backup_path, expected_status=1).stderr
    assert cluster.get_status()["health"] == "ok"
