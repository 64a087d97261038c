"""Crashes and faults of the write log, on flash devices and on hard disks alone."""

import signal
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import pytest
from history.records import Outcome

from data_directories import empty_data_directory
from harness.cluster import BLOCK_SIZE, MIB
from harness.polling import wait_until
from recorded_load import record_load
from volume_data import (
    assert_contents, assert_three_copies, create_filled_volume, wait_for_all_controllers,
)
from write_logs import (
    CLIENT_RATE, FLASH_OPTIONS, HARD_DISK_OPTIONS, get_flash_device, list_check_codes,
    list_flash_devices, list_servers_with_lost_log, overwrite_until_logged, sum_disk_field,
    wait_for_dirty_blocks, wait_for_flash_condition, wait_for_flash_writes,
)

LOGS = pytest.mark.parametrize("options", [FLASH_OPTIONS, HARD_DISK_OPTIONS],
                               ids=["flash", "hard-disks"])
THREE_SERVERS = {"servers": 3, "racks": 3, "gateways": 1, "grace_period": "10m"}
CHANGED_BLOCK_COUNT = 8


def list_disk_incidents(cluster):
    disk_ids = cluster.list_disk_ids()
    return [event for event in cluster.run_json("events")
            if event["disk"] in disk_ids and event["kind"] in ("failed", "offline", "flagged")]


def create_logged_volume(cluster, has_snapshot=False):
    """Returns the contents of a volume whose latest writes all servers have just logged."""
    contents = bytearray(create_filled_volume(cluster, "volume", 16 * MIB))
    if has_snapshot:
        cluster.run("snapshot", "create", "volume/filled")
    handle = cluster.connect("volume")
    overwrite_until_logged(cluster, handle, contents, CHANGED_BLOCK_COUNT,
                           cluster.list_process_names("storage"))
    return handle, contents


def list_snapshot_states(cluster):
    return [row["state"] for row in cluster.run_json("snapshot", "list")]


def list_waiting_disks(cluster):
    return [disk_id for check in cluster.get_status()["checks"]
            if check["code"] == "missing_write_log"
            for disk_id in check["message"].split(": ")[1].split(", ")]


def destroy_file(path):
    size = Path(path).stat().st_size
    with Path(path).open("wb") as file:
        file.truncate(size)


@LOGS
def test_repeated_power_cuts_of_all_machines_lose_nothing(
    erase_runtime_files, start_cluster, options
):
    cluster = start_cluster(**options)
    with record_load(cluster, 4 * MIB, CLIENT_RATE, Outcome.DISCONNECTED) as load:
        for cut_index in range(3):
            wait_for_dirty_blocks(cluster)
            cluster.kill_processes(*cluster.list_process_names())
            erase_runtime_files()
            load.stop_clients()
            if cut_index == 1:
                # The power fails again while the servers open their disks.
                names = [name for role in ("etcd", "controller", "storage")
                         for name in cluster.list_process_names(role)]
                for name in names:
                    cluster.start_process(name)
                cluster.kill_processes(*names)
                erase_runtime_files()
            cluster.start_all()
            for volume in load.volumes:
                volume.read_all_blocks()
            load.start_clients(CLIENT_RATE)
            load.wait_for_progress(10)
    assert list_servers_with_lost_log(cluster) == []


@LOGS
def test_kills_of_one_and_of_all_servers_cause_no_client_error(start_cluster, options):
    cluster = start_cluster(**options)
    servers = cluster.list_process_names("storage")
    with record_load(cluster, 4 * MIB, CLIENT_RATE) as load:
        for names in (servers[:1], servers, servers[1:3]):
            wait_for_dirty_blocks(cluster)
            cluster.kill_processes(*names)
            for name in names:
                cluster.start_process(name)
            load.wait_for_progress(10)
    assert list_servers_with_lost_log(cluster) == []


@pytest.mark.parametrize("fault, condition", [("fail", "failed"), ("hang", "stalled")])
def test_fault_of_all_flash_devices_under_load_fails_no_disk(start_cluster, fault, condition):
    cluster = start_cluster(**FLASH_OPTIONS)
    flash_ids = [device["id"] for device in list_flash_devices(cluster)]
    with record_load(cluster, 4 * MIB, CLIENT_RATE) as load:
        wait_for_dirty_blocks(cluster)
        cluster.run("sim", fault, *flash_ids)
        for flash_id in flash_ids:
            wait_for_flash_condition(cluster, flash_id, condition)
        load.wait_for_progress()
        codes = list_check_codes(cluster)
        assert f"flash_{condition}" in codes and not {"failed_disks", "stalled_disks"} & set(codes)
        assert list_disk_incidents(cluster) == []
        if fault == "hang":
            assert get_flash_device(cluster, flash_ids[0])["state"] == "offline"
            cluster.run("sim", "heal", flash_ids[0])
            wait_for_flash_condition(cluster, flash_ids[0], "active")
            wait_for_flash_writes(cluster, flash_ids[0])
        # The disks no longer need the devices that stay dead or hung.
        servers = cluster.list_process_names("storage")
        cluster.kill_processes(*servers)
        for server in servers:
            cluster.start_process(server)
    assert list_servers_with_lost_log(cluster) == []


def test_disks_catch_up_without_a_full_copy_after_a_crash_destroys_the_flash_device(start_cluster):
    cluster = start_cluster(**FLASH_OPTIONS | THREE_SERVERS)
    [device] = list_flash_devices(cluster, "storage-0")
    handle, contents = create_logged_volume(cluster)
    cluster.kill_processes("storage-0")
    destroy_file(device["path"])
    cluster.start_process("storage-0")
    wait_for_flash_condition(cluster, device["id"], "failed")
    wait_until(lambda: list_servers_with_lost_log(cluster) == ["storage-0"], "a lost log")
    assert_three_copies(cluster)
    assert sum_disk_field(cluster, "storage-0", "copied_block_count") <= CHANGED_BLOCK_COUNT
    assert cluster.get_status()["blocks_moved_total"] == 0
    assert {disk["state"] for disk in cluster.list_disks()} == {"active"}
    assert_contents(handle, contents)


def test_flash_device_that_answers_after_the_timeout_reverts_no_later_write(start_cluster):
    cluster = start_cluster(**FLASH_OPTIONS | THREE_SERVERS)
    [device] = list_flash_devices(cluster, "storage-0")
    handle, contents = create_logged_volume(cluster)
    cluster.run("sim", "hang", device["id"])
    cluster.kill_processes("storage-0")
    cluster.start_process("storage-0")
    assert_three_copies(cluster)
    assert list_servers_with_lost_log(cluster) == ["storage-0"]
    assert "flash_stalled" in list_check_codes(cluster)
    handle.trim(MIB, 0)
    contents[:MIB] = bytes(MIB)
    cluster.run("sim", "heal", device["id"])
    wait_for_flash_condition(cluster, device["id"], "active")
    cluster.kill_processes("storage-0")
    cluster.start_process("storage-0")
    assert_three_copies(cluster)
    assert_contents(handle, contents)


@pytest.mark.parametrize("fault", ["fail", "hang"])
def test_fault_of_a_hard_disk_that_has_the_log_fails_no_other_disk(start_cluster, fault):
    # Both disks of a server are hosts of its log.
    cluster = start_cluster(**HARD_DISK_OPTIONS)
    disk_id = cluster.list_disk_ids("storage-0")[0]
    with record_load(cluster, 4 * MIB, CLIENT_RATE) as load:
        wait_for_dirty_blocks(cluster)
        cluster.run("sim", fault, disk_id)
        load.wait_for_progress()
        assert {event["disk"] for event in list_disk_incidents(cluster)} <= {disk_id}
        cluster.run("sim", "heal", disk_id)
        cluster.kill_processes("storage-0")
        cluster.start_process("storage-0")
    assert list_servers_with_lost_log(cluster) == []


def test_map_is_rebuilt_with_its_flash_devices_after_a_crash(start_cluster):
    cluster = start_cluster(**FLASH_OPTIONS | THREE_SERVERS)
    flash_ids = [device["id"] for device in list_flash_devices(cluster)]
    disk_ids, names = cluster.list_disk_ids(), cluster.list_process_names()
    _, contents = create_logged_volume(cluster)
    cluster.kill_processes(*names)
    for name in cluster.list_process_names("etcd"):
        empty_data_directory(cluster, name)
    for name in names:
        cluster.start_process(name)
    wait_until(lambda: "map_lost" in list_check_codes(cluster), "the check map_lost")
    cluster.run("map", "reconcile")
    assert_three_copies(cluster)
    assert_contents(cluster.connect("volume"), contents)
    assert [device["id"] for device in list_flash_devices(cluster)] == flash_ids
    assert cluster.list_disk_ids() == disk_ids
    assert list_servers_with_lost_log(cluster) == []


def test_loss_of_all_flash_devices_in_a_crash_blocks_reads_until_accept_salvage(start_cluster):
    cluster = start_cluster(**FLASH_OPTIONS | THREE_SERVERS)
    devices, servers = list_flash_devices(cluster), cluster.list_process_names("storage")
    handle, contents = create_logged_volume(cluster, has_snapshot=True)
    cluster.kill_processes(*servers)
    for device in devices:
        destroy_file(device["path"])
    for server in servers:
        cluster.start_process(server)
    wait_until(lambda: list_servers_with_lost_log(cluster) == servers, "three lost logs")
    wait_until(lambda: "salvaged_disk" in list_check_codes(cluster), "the check salvaged_disk")
    with ThreadPoolExecutor(1) as executor:
        read = executor.submit(handle.pread, BLOCK_SIZE, 0)
        assert not wait([read], timeout=3).done
        assert cluster.get_status()["health"] == "critical"
        cluster.run("disk", "accept-salvage", "--force", *cluster.list_disk_ids())
        read.result()
    assert list_snapshot_states(cluster) == ["damaged"]
    unchanged_offset = CHANGED_BLOCK_COUNT * BLOCK_SIZE
    assert_contents(handle, contents[unchanged_offset:], unchanged_offset)
    assert_three_copies(cluster)


def test_late_flash_devices_are_replayed_without_a_restart(start_cluster):
    cluster = start_cluster(**FLASH_OPTIONS | THREE_SERVERS)
    devices, servers = list_flash_devices(cluster), cluster.list_process_names("storage")
    paths = [Path(device["path"]) for device in devices]
    _, contents = create_logged_volume(cluster, has_snapshot=True)
    cluster.kill_processes(*servers)
    for path in paths:
        # A server creates a missing file, but not its directory.
        path.rename(path.with_suffix(".absent"))
        path.symlink_to(path.parent / "missing" / path.name)
    with ThreadPoolExecutor(len(servers)) as executor:
        list(executor.map(cluster.start_process, servers))
    wait_until(lambda: list_servers_with_lost_log(cluster) == servers, "three lost logs")
    wait_for_all_controllers(
        cluster, lambda client: list_check_codes(client).count("missing_write_log") == len(servers),
        "the check missing_write_log for each server")
    messages = [check["message"] for check in cluster.get_status()["checks"]]
    for device in devices:
        assert any(f"{device['server']} have not replayed the write log on {device['id']}:" in text
                   for text in messages)
        result = cluster.run("flash", "remove", "--force", device["id"], expected_status=1)
        assert "can hold acknowledged writes" in result.stderr
    disk_ids = list_waiting_disks(cluster)
    for disk_id in disk_ids:
        result = cluster.run("disk", "accept-salvage", disk_id, expected_status=1)
        assert "pass --force, which gives up the writes" in result.stderr
    for path in paths:
        path.with_suffix(".absent").replace(path)

    def have_disks_replayed():
        codes = list_check_codes(cluster)
        return (all(disk["state"] == "active" for disk in cluster.list_disks())
                and "missing_write_log" not in codes and "salvaged_disk" in codes)

    for device in devices:
        wait_for_flash_condition(cluster, device["id"], "active")
    wait_until(have_disks_replayed, "the replay of all logs")
    for disk_id in disk_ids:
        # A disk that its peers have verified meanwhile refuses the command.
        cluster.run("disk", "accept-salvage", disk_id, expected_status=None)
    assert_three_copies(cluster)
    assert list_snapshot_states(cluster) == ["ready"]
    assert_contents(cluster.connect("volume"), contents)


@pytest.mark.parametrize("stop_method", ["signal", "down"])
def test_disks_need_no_flash_device_after_a_clean_stop(start_cluster, stop_method):
    cluster = start_cluster(**FLASH_OPTIONS | THREE_SERVERS)
    devices = list_flash_devices(cluster)
    _, contents = create_logged_volume(cluster)
    if stop_method == "signal":
        cluster.kill_processes(*cluster.list_process_names("storage"), signal_number=signal.SIGTERM)
    else:
        cluster.stop_all()
    for device in devices:
        destroy_file(device["path"])
    cluster.start_all()
    assert_contents(cluster.connect("volume"), contents)
    assert_three_copies(cluster)
    assert list_servers_with_lost_log(cluster) == []


def test_hung_disk_delays_a_clean_stop_only_until_the_timeout(start_cluster):
    cluster = start_cluster(**FLASH_OPTIONS | THREE_SERVERS)
    disk_ids = cluster.list_disk_ids("storage-0")
    handle, contents = create_logged_volume(cluster)
    cluster.run("sim", "hang", *disk_ids, "--for", "20s")
    cluster.kill_processes("storage-0", signal_number=signal.SIGTERM)
    assert "a disk still needs the write log" in "".join(cluster.read_logs().values())
    cluster.start_process("storage-0")
    assert_three_copies(cluster)
    assert_contents(handle, contents)
    assert list_servers_with_lost_log(cluster) == []
