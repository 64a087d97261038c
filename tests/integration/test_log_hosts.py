"""No command without --force gives up a host of the write log that a disk can still need."""

import signal
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from data_directories import empty_data_directory
from harness.cluster import MIB
from harness.polling import wait_until
from upgrade_steps import start_processes_except
from volume_data import assert_contents, assert_three_copies, create_filled_volume
from write_logs import (
    FLASH_OPTIONS, HARD_DISK_OPTIONS, list_check_codes, list_flash_devices,
    overwrite_until_logged, wait_for_flash_condition,
)

THREE_SERVERS = {"servers": 3, "racks": 3, "gateways": 1, "grace_period": "10m"}
ONE_DISK_OPTIONS = FLASH_OPTIONS | THREE_SERVERS | {"disks_per_server": 1}


def create_logged_volume(cluster):
    contents = bytearray(create_filled_volume(cluster, "volume", MIB))
    overwrite_until_logged(cluster, cluster.connect("volume"), contents, 8,
                           cluster.list_process_names("storage"))
    return contents


def detach_device(device):
    path = Path(device["path"])
    path.rename(path.with_suffix(".absent"))
    # A server creates a missing file, but not its directory.
    path.symlink_to(path.parent / "missing" / path.name)


def attach_device(device):
    path = Path(device["path"])
    path.with_suffix(".absent").replace(path)


def start_servers(cluster):
    servers = cluster.list_process_names("storage")
    with ThreadPoolExecutor(len(servers)) as executor:
        list(executor.map(cluster.start_process, servers))


def test_missing_flash_device_is_not_removed_while_its_disk_is_absent(start_cluster):
    cluster = start_cluster(**ONE_DISK_OPTIONS)
    servers = cluster.list_process_names("storage")
    devices, disks = list_flash_devices(cluster), cluster.list_disks()
    contents = create_logged_volume(cluster)
    cluster.kill_processes(*servers)
    for device in devices + disks:
        detach_device(device)
    start_servers(cluster)
    for device in devices:
        wait_for_flash_condition(cluster, device["id"], "failed")
        result = cluster.run("flash", "remove", device["id"], expected_status=1)
        assert "can hold acknowledged writes" in result.stderr
    cluster.kill_processes(*servers)
    for device in devices + disks:
        attach_device(device)
    start_servers(cluster)
    assert_three_copies(cluster)
    assert_contents(cluster.connect("volume"), contents)


@pytest.mark.parametrize("has_flash", [True, False], ids=["flash", "hard-disks"])
def test_running_host_is_not_removed_while_it_has_frames_of_an_absent_disk(
    start_cluster, has_flash
):
    # The disks with the volume are too small for a ring.
    options = FLASH_OPTIONS if has_flash else HARD_DISK_OPTIONS
    cluster = start_cluster(**options | THREE_SERVERS | {"disks_per_server": 1,
                                                         "disk_size": "128MiB"})
    cluster.run("settings", "set", "--rebalancing", "off")
    disk, other_disk, _ = cluster.list_disks()
    contents = bytearray(create_filled_volume(cluster, "volume", MIB))
    host_ids = [device["id"] for device in list_flash_devices(cluster, disk["server"])] or [
        cluster.run("disk", "add", "--server", disk["server"], "--size", "256MiB").stdout.strip()
        for _ in range(2)]
    overwrite_until_logged(cluster, cluster.connect("volume"), contents, 8, [disk["server"]])
    # With one other server stopped, no repair replaces the absent disk.
    cluster.kill_processes(disk["server"], other_disk["server"])
    detach_device(disk)
    cluster.start_process(disk["server"])
    cluster.run("disk", "drain", *host_ids)
    for host_id in host_ids:
        wait_until(
            lambda name=host_id: cluster.run_json("disk", "show", name)["state"] == "drained",
            f"the drain of {host_id}")
    assert cluster.run_json("disk", "list", "--safe-to-pull") == []
    result = cluster.run("flash" if has_flash else "disk", "remove", *host_ids, expected_status=1)
    assert f"can hold acknowledged writes of {disk['id']}," in result.stderr
    cluster.kill_processes(disk["server"])
    attach_device(disk)
    cluster.start_all()
    assert_three_copies(cluster)
    cluster.run("flash" if has_flash else "disk", "remove", *host_ids)
    assert_contents(cluster.connect("volume"), contents)


def test_salvage_needs_force_while_the_log_of_another_member_is_missing(start_cluster):
    cluster = start_cluster(**ONE_DISK_OPTIONS)
    damaged_device, *absent_devices = list_flash_devices(cluster)
    [disk_id] = cluster.list_disk_ids(damaged_device["server"])
    contents = create_logged_volume(cluster)
    cluster.kill_processes(*cluster.list_process_names("storage"))
    with Path(damaged_device["path"]).open("r+b") as file:
        # This range has the whole ring, but neither the journal nor a superblock.
        file.seek(6 * MIB)
        file.write(bytes(58 * MIB - 4096))
    for device in absent_devices:
        detach_device(device)
    start_servers(cluster)
    wait_until(lambda: list_check_codes(cluster).count("missing_write_log") == 2,
               "the check missing_write_log for two servers")
    result = cluster.run("disk", "accept-salvage", disk_id, expected_status=1)
    assert "shares extents with" in result.stderr and "--force" in result.stderr
    for device in absent_devices:
        attach_device(device)

    def accept_salvaged_disks():
        for other_id in cluster.list_disk_ids():
            cluster.run("disk", "accept-salvage", other_id, expected_status=None)
        return cluster.get_status()["health"] == "ok"

    wait_until(accept_salvaged_disks, "health=ok")
    assert_three_copies(cluster)
    assert_contents(cluster.connect("volume"), contents)


def test_salvage_without_entries_needs_force_beside_a_missing_log_after_a_rebuild(start_cluster):
    cluster = start_cluster(**ONE_DISK_OPTIONS)
    damaged_disk = cluster.list_disks()[0]
    absent_devices = [device for device in list_flash_devices(cluster)
                      if device["server"] != damaged_disk["server"]]
    contents = create_logged_volume(cluster)
    cluster.kill_processes(*cluster.list_process_names("storage"))
    cluster.stop_all()
    with Path(damaged_disk["path"]).open("r+b") as file:
        # This range has the journal, but no superblock.
        file.seek(8192)
        file.write(b"\xff" * 8 * MIB)
    for device in absent_devices:
        detach_device(device)
    for member in cluster.list_process_names("etcd"):
        empty_data_directory(cluster, member)
    start_processes_except(cluster, *cluster.list_process_names("storage"))
    start_servers(cluster)

    def reconcile_map():
        cluster.run("map", "reconcile", "--allow-incomplete", expected_status=None)
        return list_check_codes(cluster).count("missing_write_log") == 2

    wait_until(reconcile_map, "the check missing_write_log for two servers")
    [disk_id] = [row["id"] for row in cluster.list_disks() if row["path"] == damaged_disk["path"]]
    result = cluster.run("disk", "accept-salvage", disk_id, expected_status=1)
    assert "shares extents with" in result.stderr and "--force" in result.stderr
    for device in absent_devices:
        attach_device(device)

    def accept_salvaged_disks():
        # One command would stop at a disk that an earlier attempt has accepted.
        for salvaged_id in cluster.list_disk_ids():
            cluster.run("disk", "accept-salvage", salvaged_id, expected_status=None)
        cluster.run("map", "reconcile", expected_status=None)
        return cluster.get_status()["health"] == "ok"

    wait_until(accept_salvaged_disks, "health=ok")
    assert_contents(cluster.connect("volume"), contents)


def test_stop_before_the_replay_is_reported_as_unclean(start_cluster):
    cluster = start_cluster(**ONE_DISK_OPTIONS)
    [disk] = [row for row in cluster.list_disks() if row["server"] == "storage-0"]
    create_logged_volume(cluster)
    cluster.kill_processes("storage-0")
    detach_device(disk)
    cluster.start_process("storage-0")
    cluster.kill_processes("storage-0", signal_number=signal.SIGTERM)
    cluster.kill_processes("storage-1", signal_number=signal.SIGTERM)
    assert [name.split("/")[0] for name, text in cluster.read_logs().items()
            if "a disk still needs the write log" in text] == ["storage-0"]


def test_stop_after_the_removal_of_a_dead_disk_is_clean(start_cluster):
    cluster = start_cluster(**ONE_DISK_OPTIONS | {"disks_per_server": 2})
    disk = next(row for row in cluster.list_disks() if row["server"] == "storage-0")
    cluster.kill_processes("storage-0")
    detach_device(disk)
    cluster.start_process("storage-0")
    cluster.run("disk", "wait", disk["id"])
    cluster.run("disk", "remove", disk["id"])
    cluster.kill_processes("storage-0", signal_number=signal.SIGTERM)
    assert not any("a disk still needs the write log" in text
                   for text in cluster.read_logs().values())


def test_flash_devices_that_were_absent_at_a_rebuild_are_opened_when_they_return(start_cluster):
    cluster = start_cluster(**ONE_DISK_OPTIONS)
    devices = list_flash_devices(cluster)
    contents = create_logged_volume(cluster)
    etcd_names = cluster.list_process_names("etcd")
    names = [*etcd_names, *cluster.list_process_names("controller"), "gateway-0"]
    cluster.kill_processes(*cluster.list_process_names("storage"), *names)
    for device in devices:
        detach_device(device)
    for name in etcd_names:
        empty_data_directory(cluster, name)
    with ThreadPoolExecutor(len(names) + 1) as executor:
        starts = [executor.submit(cluster.start_process, name) for name in names]
        starts.append(executor.submit(start_servers, cluster))
        wait_until(lambda: "map_lost" in cluster.run("status", "--json",
                                                     expected_status=None).stdout,
                   "the check map_lost")
        cluster.run("map", "reconcile", "--allow-incomplete", expected_status=1)
        for start in starts:
            start.result()
    wait_until(lambda: list_check_codes(cluster).count("missing_write_log") == len(devices),
               "the check missing_write_log for every server")
    for device in devices:
        attach_device(device)
    wait_until(lambda: "missing_write_log" not in list_check_codes(cluster),
               "the end of the check missing_write_log")

    def recover_disks():
        for disk_id in cluster.list_disk_ids():
            cluster.run("disk", "accept-salvage", disk_id, expected_status=None)
        cluster.run("map", "reconcile", "--timeout", "20s", expected_status=None)
        return cluster.get_status()["health"] == "ok"

    wait_until(recover_disks, "health=ok")
    assert_contents(cluster.connect("volume"), contents)


@pytest.mark.parametrize("is_map_lost", [False, True], ids=["restart", "map-loss"])
def test_map_does_not_wait_for_flash_devices_of_retired_servers(start_cluster, is_map_lost):
    cluster = start_cluster(servers=6, disks_per_server=1, gateways=1, flash_size="64MiB")
    contents = create_filled_volume(cluster, "volume", MIB)
    for server in cluster.list_process_names("storage")[3:]:
        cluster.run("disk", "drain", "--server", server, "--wait")
        cluster.run("disk", "remove", *cluster.list_disk_ids(server))
        cluster.kill_processes(server, signal_number=signal.SIGTERM)
    etcd_names = cluster.list_process_names("etcd") if is_map_lost else []
    names = [*etcd_names, *cluster.list_process_names("controller"), "gateway-0"]
    cluster.kill_processes(*names)
    for name in etcd_names:
        empty_data_directory(cluster, name)
    for name in names:
        cluster.start_process(name)
    if is_map_lost:
        wait_until(lambda: "map_lost" in list_check_codes(cluster), "the check map_lost")
        cluster.run("map", "reconcile", "--timeout", "60s")
    wait_until(lambda: cluster.get_status()["health"] == "ok", "health=ok")
    assert_contents(cluster.connect("volume"), contents)
    cluster.run("snapshot", "create", "volume/later")
    assert "flash_unused" in list_check_codes(cluster)
    retired_ids = [device["id"] for device in list_flash_devices(cluster)
                   if device["server"] in cluster.stopped_names]
    for flash_id in retired_ids:
        wait_for_flash_condition(cluster, flash_id, "offline")
    cluster.run("flash", "remove", "--force", *retired_ids)
    assert "flash_unused" not in list_check_codes(cluster)
