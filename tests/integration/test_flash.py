"""The operator's view of flash devices: listing, addition, replacement, removal and encryption."""

import re
from pathlib import Path

import pytest

from data_directories import find_stored_copies, get_data_directory
from harness.cluster import MIB
from harness.polling import wait_until
from harness.programs import REPOSITORY_ROOT
from http_interface import HttpInterface
from recorded_load import record_load
from volume_data import assert_contents, assert_three_copies, create_filled_volume
from write_logs import (
    CLIENT_RATE, FLASH_OPTIONS, HARD_DISK_OPTIONS, get_flash_device, list_check_codes,
    list_flash_devices, list_servers_with_lost_log, overwrite_until_logged,
    wait_for_flash_condition, wait_for_flash_writes,
)

SMALL_FLASH_OPTIONS = FLASH_OPTIONS | {"servers": 3, "racks": 3, "gateways": 1}


def add_flash_device(cluster, server, *arguments):
    flash_id = cluster.run("flash", "add", "--server", server, *arguments).stdout.strip()
    wait_for_flash_condition(cluster, flash_id, "active")
    return flash_id


def test_flash_device_takes_no_extent_and_counts_in_no_capacity(start_cluster):
    plain = start_cluster(servers=4, racks=4)
    cluster = start_cluster(servers=4, racks=4, flash_size="512MiB")
    devices = list_flash_devices(cluster)
    assert sorted(device["server"] for device in devices) == cluster.list_process_names("storage")
    for device in devices:
        wait_for_flash_condition(cluster, device["id"], "active")
    assert list_flash_devices(plain) == []
    assert cluster.get_status()["capacity"]["limit_bytes"] == (
        plain.get_status()["capacity"]["limit_bytes"])
    assert sum(batch["disk_count"] for batch in cluster.get_status()["batches"]) == 8

    create_filled_volume(cluster, "volume", 32 * MIB)
    cluster.run("disk", "drain", "--server", "storage-0", "--wait")
    used_ids = {disk_id for extent in cluster.run_json("volume", "extents", "volume")
                for disk_id in extent["disks"]}
    assert not {device["id"] for device in devices} & (used_ids | set(cluster.list_disk_ids()))
    for device in devices:
        wait_for_flash_condition(cluster, device["id"], "active")
    assert_three_copies(cluster)

    metrics = HttpInterface(cluster).get_metrics()
    assert metrics[f'evac_flash_log_bytes{{flash="{devices[0]["id"]}"}}'] > 256 * MIB
    exported = {series.split("{")[0] for series in metrics if series.startswith("evac_flash")}
    manual = (REPOSITORY_ROOT / "docs/operations/flash.md").read_text()
    # A simulated device reports no wear.
    assert set(re.findall(r"evac_flash\w+", manual)) == exported | {"evac_flash_wear_percent"}


def test_flash_device_is_added_and_replaced_under_load(start_cluster):
    cluster = start_cluster(**HARD_DISK_OPTIONS)
    with record_load(cluster, 4 * MIB, CLIENT_RATE) as load:
        first_id = add_flash_device(cluster, "storage-0", "--size", "64MiB")
        wait_for_flash_writes(cluster, first_id)
        second_id = add_flash_device(cluster, "storage-0", "--size", "64MiB")
        first_path = Path(get_flash_device(cluster, first_id)["path"])
        assert "evac flash remove" in cluster.run("disk", "remove", first_id,
                                                  expected_status=1).stderr
        cluster.run("flash", "remove", first_id)
        # No disk needs the removed device, even after a crash at once.
        cluster.kill_processes("storage-0")
        first_path.unlink()
        cluster.start_process("storage-0")
        wait_for_flash_condition(cluster, second_id, "active")
        wait_for_flash_writes(cluster, second_id)

        cluster.run("sim", "fail", second_id)
        wait_for_flash_condition(cluster, second_id, "failed")
        third_id = add_flash_device(cluster, "storage-0", "--size", "64MiB")
        cluster.run("flash", "remove", second_id)
        wait_for_flash_writes(cluster, third_id)
        assert [device["id"] for device in list_flash_devices(cluster)] == [third_id]
        assert not [code for code in list_check_codes(cluster) if code.startswith("flash")]

        cluster.run("sim", "hang", third_id)
        cluster.run("flash", "remove", third_id)
        load.wait_for_progress()
    assert list_servers_with_lost_log(cluster) == []


def test_flagged_flash_device_takes_no_writes_until_undrain(start_cluster):
    cluster = start_cluster(**FLASH_OPTIONS)
    flash_id = list_flash_devices(cluster)[0]["id"]
    with record_load(cluster, 4 * MIB, CLIENT_RATE) as load:
        wait_for_flash_writes(cluster, flash_id)
        cluster.run("sim", "degrade", flash_id)
        wait_until(lambda: cluster.run_json("disk", "show", flash_id)["state"] == "drained",
                   f"the release of {flash_id}")
        assert "flash_flagged" in list_check_codes(cluster)
        load.wait_for_progress(20)
        written_bytes = get_flash_device(cluster, flash_id)["log_written_bytes"]
        load.wait_for_progress()
        assert get_flash_device(cluster, flash_id)["log_written_bytes"] == written_bytes
        cluster.run("disk", "undrain", flash_id)
        wait_for_flash_writes(cluster, flash_id)


def test_commands_refuse_the_wrong_device(start_cluster):
    cluster = start_cluster(**SMALL_FLASH_OPTIONS)
    [device] = list_flash_devices(cluster, "storage-0")
    disk = cluster.get_disk(cluster.list_disk_ids("storage-0")[0])
    assert "is a data disk" in cluster.run("flash", "remove", disk["id"], expected_status=1).stderr
    assert cluster.get_disk(disk["id"])["state"] == "active"
    for group, path, message in (("flash", disk["path"], "as a data disk, not"),
                                 ("disk", device["path"], "as a flash device, not")):
        copy = get_data_directory(cluster, "storage-0") / f"{group}-copy.img"
        copy.write_bytes(Path(path).read_bytes())
        result = cluster.run(group, "add", "--server", "storage-0", "--path", copy,
                             expected_status=1)
        assert message in result.stderr

    cluster.kill_processes("storage-0")
    wait_for_flash_condition(cluster, device["id"], "offline")
    assert "--force" in cluster.run("flash", "remove", device["id"], expected_status=1).stderr
    cluster.run("disk", "drain", device["id"])
    cluster.run("disk", "remove", device["id"], expected_status=1)
    cluster.run("flash", "remove", device["id"], "--force")
    assert list_flash_devices(cluster, "storage-0") == []


def test_devices_keep_their_roles_when_their_paths_are_swapped(start_cluster):
    cluster = start_cluster(**SMALL_FLASH_OPTIONS)
    [device] = list_flash_devices(cluster, "storage-0")
    disk = cluster.get_disk(cluster.list_disk_ids("storage-0")[0])
    contents = bytearray(create_filled_volume(cluster, "volume", 8 * MIB))
    handle = cluster.connect("volume")
    overwrite_until_logged(cluster, handle, contents, 32, ["storage-0"])
    cluster.kill_processes("storage-0")
    temporary_path = Path(device["path"]).rename(device["path"] + ".swapped")
    Path(disk["path"]).rename(device["path"])
    temporary_path.rename(disk["path"])
    cluster.start_all()
    assert get_flash_device(cluster, device["id"])["path"] == disk["path"]
    assert cluster.get_disk(disk["id"])["path"] == device["path"]
    assert_three_copies(cluster)
    assert_contents(handle, contents)
    assert list_servers_with_lost_log(cluster) == []


@pytest.mark.parametrize("is_encrypted", [True, False], ids=["encrypted", "plaintext"])
def test_removed_flash_device_reveals_nothing(start_cluster, is_encrypted):
    options = {} if is_encrypted else {"plaintext_disks": "true"}
    cluster = start_cluster(**SMALL_FLASH_OPTIONS | options)
    [device] = list_flash_devices(cluster, "storage-0")
    contents = bytearray(create_filled_volume(cluster, "volume", MIB))
    overwrite_until_logged(cluster, cluster.connect("volume"), contents, 1, ["storage-0"])
    assert device["encrypted"] == is_encrypted
    assert (Path(device["path"]) in find_stored_copies(cluster, contents)) != is_encrypted
    assert (b"evacFRAM" in Path(device["path"]).read_bytes()) != is_encrypted

    if is_encrypted:
        cluster.run("key", "rotate")
        wait_until(lambda: [key for key in cluster.run_json("key", "list")
                            if (key["generation"], key["disk_count"]) == (1, 9)],
                   "all disks and flash devices to use the new key")
    erased_ids = cluster.run_json("flash", "remove", device["id"])["erased"]
    assert erased_ids == ([] if is_encrypted else [device["id"]])
    assert Path(device["path"]) not in find_stored_copies(cluster, contents)
    assert_contents(cluster.connect("volume"), contents)
