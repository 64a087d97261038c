"""Disks on block devices, which are loop devices here."""

import contextlib
import os
import threading
from pathlib import Path

import pytest

from harness.cluster import MIB
from harness.programs import run_program
from volume_data import assert_contents, assert_three_copies, create_filled_volume

EMPTY_PARTITION_TABLE = bytes(510) + b"\x55\xaa"

pytestmark = pytest.mark.skipif(
    not os.access("/dev/loop-control", os.W_OK), reason="this user cannot create loop devices"
)


@pytest.fixture
def create_device(tmp_path):
    """Returns a factory of links to new loop devices, like those in /dev/disk/by-id."""
    with contextlib.ExitStack() as stack:

        def create_link(name, sector_size=512):
            image = tmp_path / f"{name}.img"
            run_program("truncate", "--size=64MiB", image)
            stack.callback(image.unlink)
            command = ["losetup", "--find", "--show", f"--sector-size={sector_size}", image]
            device = run_program(*command).stdout.strip()
            stack.callback(run_program, "losetup", "--detach", device)
            (tmp_path / name).symlink_to(device)
            return tmp_path / name

        yield create_link


def add_disk(cluster, path, **options):
    return cluster.run("disk", "add", "--server", "storage-0", "--path", path, **options)


def test_devices_keep_their_data_when_swapped(create_device, start_cluster, tmp_path):
    cluster = start_cluster(servers=3, disks_per_server=1, racks=3)
    (file_disk_id,) = cluster.list_disk_ids("storage-0")
    first, second = create_device("first"), create_device("second", sector_size=4096)
    disk_ids = [add_disk(cluster, path).stdout.strip() for path in (first, second)]
    cluster.run("disk", "drain", file_disk_id)
    contents = create_filled_volume(cluster, "volume", 8 * MIB)
    assert all(cluster.get_disk(disk_id)["extent_count"] for disk_id in disk_ids)
    assert "real disk" in cluster.run("sim", "fail", disk_ids[0], expected_status=1).stderr

    cluster.kill_processes("storage-0")
    first.rename(tmp_path / "former")
    second.rename(first)
    (tmp_path / "former").rename(second)
    # Stands for a killed process whose last requests have not completed.
    claim = os.open(first, os.O_RDONLY | os.O_EXCL)
    threading.Timer(1, os.close, [claim]).start()
    cluster.start_process("storage-0")
    for disk_id, path in zip(disk_ids, (second, first)):
        cluster.wait_for_disk_state(disk_id, "active")
        assert Path(cluster.get_disk(disk_id)["path"]) == path
    assert_three_copies(cluster)
    assert_contents(cluster.connect("volume"), contents)


def test_device_with_a_file_system_is_refused_and_unchanged(create_device, module_cluster):
    path = create_device("used")
    run_program("mkfs.ext4", "-q", path)
    contents = path.read_bytes()
    assert "is not blank" in add_disk(module_cluster, path, expected_status=1).stderr
    # A mount claims the device in the same way.
    with open(os.open(path, os.O_RDONLY | os.O_EXCL), "rb"):
        assert "is mounted" in add_disk(module_cluster, path, expected_status=1).stderr
    assert path.read_bytes() == contents


def test_device_that_was_absent_at_the_start_is_added_again(create_device, start_cluster, tmp_path):
    cluster = start_cluster(servers=3, racks=3)
    path = create_device("disk")
    disk_id = add_disk(cluster, path).stdout.strip()
    cluster.kill_processes("storage-0")
    path.rename(tmp_path / "unplugged")
    cluster.start_process("storage-0")
    cluster.wait_for_disk_state(disk_id, "failed")
    (tmp_path / "unplugged").rename(path)
    assert add_disk(cluster, path).stdout.strip() == disk_id
    cluster.wait_for_disk_state(disk_id, "active")


def test_discovery_adds_only_blank_devices(create_device, start_cluster, tmp_path):
    cluster = start_cluster(servers=3, disks_per_server=1, racks=3)
    names = ["blank", "file-system", "partition-table", "swap", "last-byte", "claimed"]
    paths = [create_device(name) for name in names]
    run_program("mkfs.ext4", "-q", paths[1])
    paths[2].write_bytes(EMPTY_PARTITION_TABLE)
    run_program("mkswap", paths[3])
    with paths[4].open("r+b") as device:
        device.seek(64 * MIB - 1)
        device.write(b"x")
    contents = [path.read_bytes() for path in paths[1:]]
    arguments = ["--server", "storage-0", "--device", *paths, paths[0].resolve()]
    # A mounted file system, LVM and MD all claim their devices like this.
    with open(os.open(paths[5], os.O_RDONLY | os.O_EXCL)):
        refusals = [row["refusal"] for row in cluster.run_json("disk", "discover", *arguments)]
        assert len(cluster.run_json("disk", "add", "--discover", *arguments)["ids"]) == 1
    assert refusals == [
        None, "has a signature of type=ext4", "has a signature of type=dos",
        "has a signature of type=swap", "has data in its first or last MiB", "in use",
        f"the same drive as {paths[0].resolve()}",
    ]
    assert [path.read_bytes() for path in paths[1:]] == contents
