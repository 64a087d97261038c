"""The data of every released format migrates whole."""

import hashlib
import json
import re
import time

import pytest

from cluster_images import (
    BACKUP_NAME, DIVERGENT_BLOCKS, IMAGE_END_PORT, IMAGE_OPTIONS, IMAGES, VOLUME_SIZE,
    compute_contents, install_image, make_block,
)
from data_directories import empty_data_directory, get_data_directory
from harness import port_ranges
from harness.cluster import BLOCK_SIZE
from harness.polling import wait_until
from upgrade_steps import (
    finish_upgrade, get_health_checks, start_processes_except, wait_for_disk_checks,
)
from volume_data import assert_contents, assert_three_copies, write_contents

DISK_FORMAT_VERSION = 4


@pytest.fixture(autouse=True)
def isolate_clones(monkeypatch, erase_runtime_files):
    """Concurrent tests run clones of one image, with equal cluster ids and disk UUIDs. Each gets
    its own runtime directory, and none listens at the former addresses that the others contact."""
    monkeypatch.setattr(port_ranges, "FIRST_PORT", IMAGE_END_PORT)


def list_disk_paths(cluster):
    servers = cluster.list_process_names("storage")
    return [get_data_directory(cluster, server) / "slot-0.img" for server in servers]


def read_disk_formats(cluster):
    """The version is the first byte of the superblock's payload."""
    versions = set()
    for path in list_disk_paths(cluster):
        with path.open("rb") as disk_file:
            versions.add(disk_file.read(17)[16])
    return versions


def hash_disks(cluster):
    return [hashlib.sha256(path.read_bytes()).digest() for path in list_disk_paths(cluster)]


def read_snapshot_revision(cluster, path):
    address = cluster.get_process("etcd-0")["address"]
    status = cluster.run_etcdctl(address, "snapshot", "status", path, "--write-out=json")
    return json.loads(status.stdout)["revision"]


def read_map_revision(cluster):
    address = cluster.get_process("etcd-0")["address"]
    response = cluster.run_etcdctl(address, "get", "absent", "--write-out=json")
    return json.loads(response.stdout)["header"]["revision"]


def verify_image_contents(cluster, image):
    """Returns the contents of each volume. An unacknowledged write may have taken effect."""
    volumes = {}
    for volume in image.volumes:
        expected = volumes[volume] = bytearray(compute_contents(volume, image.block_count))
        handle = cluster.connect(volume)
        for block in DIVERGENT_BLOCKS if volume == "takeover" else ():
            offset = block * BLOCK_SIZE
            if handle.pread(BLOCK_SIZE, offset) == make_block("unacknowledged"):
                expected[offset:offset + BLOCK_SIZE] = make_block("unacknowledged")
        assert_contents(handle, expected)
        expected[:BLOCK_SIZE] = make_block("new")
        handle.pwrite(make_block("new"), 0)
        assert_contents(handle, expected)
        handle.shutdown()
    return volumes


@pytest.mark.parametrize("name", IMAGES)
def test_image_is_unchanged_until_finish_and_then_serves_all_its_data(start_cluster, name):
    image = IMAGES[name]
    cluster = start_cluster(**IMAGE_OPTIONS)
    image_directory = install_image(cluster, name)
    disk_hashes = hash_disks(cluster)
    cluster.start_all()
    wait_for_disk_checks(cluster, "5 passed")
    assert f"has format {image.format_version}, so it serves no I/O" in cluster.run("status").stdout
    assert (cluster.get_status()["moves_active"] > 0) == image.is_crashed
    logs = "".join(cluster.read_logs().values())
    assert sum(map(int, re.findall(r"checked disk.* data_block_count=(\d+)", logs))) >= 3
    assert hash_disks(cluster) == disk_hashes
    assert read_map_revision(cluster) == read_snapshot_revision(
        cluster, image_directory / "map.snapshot")

    finish_upgrade(cluster)
    assert_three_copies(cluster)
    volumes = verify_image_contents(cluster, image)
    wait_until(lambda: sorted(disk["state"] for disk in cluster.list_disks())
               == ["active"] * 4 + ["drained"], "the end of the drain")
    wait_until(lambda: read_disk_formats(cluster) == {DISK_FORMAT_VERSION}, "the new disk format")

    cluster.kill_processes(*cluster.list_process_names("storage"))
    cluster.start_all()
    assert_three_copies(cluster)
    for volume, contents in volumes.items():
        assert_contents(cluster.connect(volume, gateway=1), contents)


@pytest.mark.parametrize("name", ["format-1-crashed", "format-3-crashed"])
def test_migration_survives_repeated_kills(start_cluster, name):
    cluster = start_cluster(**IMAGE_OPTIONS)
    install_image(cluster, name)
    cluster.start_all()
    finish_upgrade(cluster)
    cluster.stop_all()
    servers = cluster.list_process_names("storage")
    start_processes_except(cluster, *servers)
    for lifetime in (0, 0.05, 0.2, 0.8):
        for server in servers:
            cluster.start_process(server)
        time.sleep(lifetime)
        cluster.kill_processes(*servers)
    cluster.start_all()
    finish_upgrade(cluster)
    assert [event["kind"] for event in cluster.run_json("events")].count("upgraded") == 1
    assert_three_copies(cluster)
    verify_image_contents(cluster, IMAGES[name])


@pytest.mark.parametrize("name", ["format-1", "format-3"])
def test_disk_that_missed_the_upgrade_returns_without_its_outdated_data(start_cluster, name):
    cluster = start_cluster(**IMAGE_OPTIONS)
    install_image(cluster, name)
    absent_server = max(cluster.list_process_names("storage"), key=lambda server: (
        get_data_directory(cluster, server) / "slot-0.img").read_bytes().count(b"ordinary "))
    start_processes_except(cluster, absent_server)
    checks = wait_for_disk_checks(cluster, "4 passed, 0 running, 0 failed, 1 absent")
    assert absent_server in checks["upgrade_disks_absent"]["message"]
    finish_upgrade(cluster)
    # An image is a cluster after a power loss, whose replicas wait for each offline disk.
    [returned_id] = cluster.list_disk_ids(absent_server)
    wait_until(
        lambda: cluster.run("disk", "fail", returned_id, expected_status=None).returncode == 0,
        "`disk fail` to find the other servers running",
    )
    verify_image_contents(cluster, IMAGES[name])
    contents = make_block("later") * (VOLUME_SIZE // BLOCK_SIZE)
    for volume in IMAGES[name].volumes:
        handle = cluster.connect(volume)
        write_contents(handle, contents)
        handle.shutdown()

    cluster.start_process(absent_server)
    cluster.wait_for_disk_state(returned_id, "active", "draining", "drained")
    cluster.run("disk", "undrain", *cluster.list_disk_ids())
    # The returned disk thus joins every extent.
    other_ids = [disk_id for disk_id in cluster.list_disk_ids() if disk_id != returned_id]
    cluster.run("disk", "drain", *other_ids[:2], "--wait")
    assert_three_copies(cluster)
    for volume in IMAGES[name].volumes:
        assert_contents(cluster.connect(volume), contents)


@pytest.mark.parametrize("name", ["format-2", "format-2-crashed", "format-3", "format-3-crashed"])
def test_lost_map_is_rebuilt_from_old_disks_and_an_old_backup(start_cluster, name):
    cluster = start_cluster(**IMAGE_OPTIONS)
    image_directory = install_image(cluster, name)
    for member in cluster.list_process_names("etcd"):
        empty_data_directory(cluster, member)
    disk_hashes = hash_disks(cluster)
    start_processes_except(cluster)
    wait_until(lambda: "map_lost" in get_health_checks(cluster), "the check map_lost")
    assert hash_disks(cluster) == disk_hashes
    if IMAGES[name].is_crashed:
        cluster.run("map", "restore", image_directory / BACKUP_NAME)
    cluster.run("map", "reconcile")
    assert_three_copies(cluster)
    verify_image_contents(cluster, IMAGES[name])


def test_finish_refuses_unreadable_disks_unless_forced(start_cluster):
    cluster = start_cluster(**IMAGE_OPTIONS)
    install_image(cluster, "format-3-encrypted")
    key_paths = [path.with_name("cluster-keys") for path in list_disk_paths(cluster)]
    keys = key_paths[0].read_bytes()
    for path in key_paths:
        path.write_bytes(b"")
    cluster.start_all()
    refusal = cluster.run("upgrade", "finish", expected_status=1).stderr
    assert "cannot read disk-" in refusal and "cluster-keys" in refusal
    assert "upgrade_check_failed" in wait_for_disk_checks(cluster, "5 failed")

    cluster.run("upgrade", "finish", "--force")
    cluster.kill_processes("storage-0")
    key_paths[0].write_bytes(keys)
    cluster.start_process("storage-0")
    assert_three_copies(cluster)
    verify_image_contents(cluster, IMAGES["format-3-encrypted"])
