"""Recovery from the loss of all etcd members."""

import os
import shutil

import nbd
import pytest

from local_cluster import BLOCK_SIZE, MIB


def lose_map(cluster):
    names = cluster.list_process_names("etcd") + cluster.list_process_names("controller")
    directories = [process["data_directory"] for process in cluster.list_processes("etcd")]
    cluster.kill_processes(*names)
    for directory in directories:
        shutil.rmtree(directory)
    for name in names:
        cluster.start_process(name)


def write_random_data(cluster, volume, size):
    data = os.urandom(size)
    handle = cluster.connect(volume)
    handle.pwrite(data, 0)
    return handle, data


@pytest.mark.parametrize("restarts_servers", [False, True])
def test_old_backup_recovers_later_writes_moves_and_volumes(cluster, tmp_path, restarts_servers):
    backup_path = tmp_path / "map.backup"
    cluster.create_volume("scans", 8 * MIB)
    write_random_data(cluster, "scans", 8 * MIB)
    cluster.run("map", "backup", backup_path)

    cluster.run("disk", "add", "--server", cluster.list_process_names("storage")[0])
    cluster.run("disk", "drain", *cluster.locate_block("scans", 0)["disks"], "--wait")
    cluster.run("volume", "grow", "scans", "--size", "12MiB")
    old_writer, scans = write_random_data(cluster, "scans", 12 * MIB)
    cluster.create_volume("later", 4 * MIB)
    _, later = write_random_data(cluster, "later", 4 * MIB)
    disk_count = len(cluster.list_disks())

    servers = cluster.list_process_names("storage") if restarts_servers else []
    cluster.kill_processes(*servers)
    lose_map(cluster)
    for name in servers:
        cluster.start_process(name)
    cluster.run("map", "restore", backup_path)
    notes = cluster.run_json("map", "reconcile")["notes"]
    cluster.wait_until_healthy()

    assert len(notes) == 2
    assert len(cluster.list_disks()) == disk_count
    with pytest.raises(nbd.Error):
        old_writer.pwrite(bytes(BLOCK_SIZE), 0)
    assert cluster.connect("scans").pread(len(scans), 0) == scans
    assert cluster.connect("recovered-2").pread(len(later), 0) == later
    _, rewritten = write_random_data(cluster, "scans", MIB)
    assert cluster.connect("scans", gateway=1).pread(MIB, 0) == rewritten
    assert cluster.run_json("fsck")["min_copies"] == 3


def test_reconcile_refuses_while_all_copies_of_an_extent_are_missing(cluster, tmp_path):
    backup_path = tmp_path / "map.backup"
    cluster.create_volume("scans", 8 * MIB)
    _, scans = write_random_data(cluster, "scans", 8 * MIB)
    cluster.run("map", "backup", backup_path)
    holders = cluster.locate_block("scans", 0)["disks"]
    servers = [cluster.get_disk(disk)["server"] for disk in holders]
    missing_disks = [disk for server in servers for disk in cluster.list_disk_ids(server)]

    cluster.kill_processes(*servers)
    lose_map(cluster)
    cluster.run("map", "restore", backup_path)
    cluster.run("disk", "fail", *missing_disks)
    message = cluster.run("map", "reconcile", expected_status=1).stderr
    assert all(text in message for text in [*servers, "--accept-data-loss"])

    for name in servers:
        cluster.start_process(name)
    for disk in missing_disks:
        cluster.wait_for_disk_state(disk, "active")
    cluster.run("map", "reconcile")
    assert cluster.connect("scans").pread(len(scans), 0) == scans


def test_removed_disk_is_neither_counted_nor_awaited(cluster, tmp_path):
    backup_path = tmp_path / "map.backup"
    removed_id, *remaining_ids = cluster.list_disk_ids()
    cluster.run("disk", "drain", removed_id, "--wait")
    cluster.run("disk", "remove", removed_id)
    assert cluster.run_json("map", "backup", backup_path)["disks"] == len(remaining_ids)

    lose_map(cluster)
    assert cluster.run_json("map", "restore", backup_path)["disks"] == len(remaining_ids)
    cluster.run("map", "reconcile")
    assert cluster.list_disk_ids() == remaining_ids


def test_restore_refuses_map_in_use_and_damaged_backup(cluster, tmp_path):
    backup_path = tmp_path / "map.backup"
    cluster.run("map", "backup", backup_path)
    assert "in use" in cluster.run("map", "restore", backup_path, expected_status=1).stderr
    backup_path.write_bytes(backup_path.read_bytes()[:-9])
    assert "damaged" in cluster.run("map", "restore", backup_path, expected_status=1).stderr
    assert cluster.get_status()["health"] == "ok"
