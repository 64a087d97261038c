"""Clusters written by released versions must keep opening.

An image holds the disk files and an etcd snapshot. To add one for a new format version, list it in
IMAGES and run:

    EVAC_NEW_IMAGE=NAME python3 -m pytest -k write_new_image
"""

import os
import shutil
import tarfile
import tomllib
from dataclasses import dataclass
from pathlib import Path

import pytest

from harness.cluster import BLOCK_SIZE, MIB
from harness.polling import wait_until
from harness.programs import REPOSITORY_ROOT, run_program
from upgrade_steps import finish_upgrade
from volume_data import assert_contents, assert_three_copies

IMAGE_OPTIONS = {"servers": 5, "disks_per_server": 1, "racks": 5, "extent_size": "1MiB"}
VOLUME_SIZE = 4 * MIB
SNAPSHOT_NAME = "map.snapshot"
VOLUME_FLAGS = {
    "ordinary": [],
    "shared": ["--shared"],
    "striped": ["--stripe-width=3", "--stripe-unit=128KiB"],
}


@dataclass
class Image:
    volumes: tuple[str, ...]
    block_count: int = 40
    is_encrypted: bool = False


IMAGES = {
    "format-1": Image(("ordinary", "shared")),
    "format-2": Image(("ordinary", "shared", "striped")),
    # Encrypted blocks cannot be compressed, so this image has few.
    "format-2-encrypted": Image(("striped",), block_count=1, is_encrypted=True),
    "format-3": Image(("ordinary", "shared", "striped")),
    "format-3-encrypted": Image(("striped",), block_count=1, is_encrypted=True),
}


def get_image_path(name):
    return REPOSITORY_ROOT / f"tests/data/cluster-{name}.tar.xz"


def make_block(label):
    return label.encode().ljust(32, b".") * (BLOCK_SIZE // 32)


def list_changes(volume, block_count):
    """Returns (offset, data) pairs with a rewrite, a partial write and a zeroed block."""
    indices = range(block_count)
    changes = [(index * BLOCK_SIZE, make_block(f"{volume} {index}")) for index in indices]
    changes += [(3 * BLOCK_SIZE, make_block("rewritten")), (5 * BLOCK_SIZE, bytes(BLOCK_SIZE))]
    return changes + ([(BLOCK_SIZE + 4096, b"partial." * 512)] if volume == "ordinary" else [])


def compute_contents(volume, block_count):
    contents = bytearray(VOLUME_SIZE)
    for offset, data in list_changes(volume, block_count):
        contents[offset:offset + len(data)] = data
    return bytes(contents)


def read_disk_formats(cluster):
    """The version is the first byte of the superblock's payload."""
    versions = set()
    for process in cluster.list_processes("storage"):
        with open(Path(process["data_directory"]) / "slot-0.img", "rb") as disk_file:
            versions.add(disk_file.read(17)[16])
    return versions


def restore_etcd_member(process, snapshot_path):
    members = tomllib.loads(Path(process["config_path"]).read_text())["members"]
    peer_urls = {member["name"]: f"https://{member['peer']}" for member in members}
    shutil.rmtree(process["data_directory"])
    run_program(
        "etcdctl", "snapshot", "restore", snapshot_path,
        f"--name={process['name']}",
        f"--data-dir={process['data_directory']}",
        f"--initial-advertise-peer-urls={peer_urls[process['name']]}",
        "--initial-cluster=" + ",".join(f"{name}={url}" for name, url in peer_urls.items()),
    )


@pytest.mark.skipif("EVAC_NEW_IMAGE" not in os.environ, reason="EVAC_NEW_IMAGE is not set")
def test_write_new_image(start_cluster, tmp_path):
    name = os.environ["EVAC_NEW_IMAGE"]
    image = IMAGES[name]
    cluster = start_cluster(**IMAGE_OPTIONS, plaintext_disks=not image.is_encrypted)
    for volume in image.volumes:
        cluster.run("volume", "create", volume, "--size", VOLUME_SIZE, *VOLUME_FLAGS[volume])
        handle = cluster.connect(volume)
        for offset, data in list_changes(volume, image.block_count):
            handle.pwrite(data, offset) if any(data) else handle.zero(len(data), offset)
        handle.shutdown()
    cluster.run("disk", "drain", cluster.locate_block(image.volumes[0], 0)["disks"][0], "--wait")
    cluster.kill_processes(*cluster.list_process_names("storage"))
    address = cluster.list_processes("etcd")[0]["address"]
    saved = cluster.run_etcdctl(address, "snapshot", "save", tmp_path / SNAPSHOT_NAME)
    assert saved.returncode == 0, saved.stderr
    with tarfile.open(get_image_path(name), "w:xz") as archive:
        archive.add(tmp_path / SNAPSHOT_NAME, SNAPSHOT_NAME)
        for process in cluster.list_processes("storage"):
            archive.add(process["data_directory"], process["name"])


@pytest.mark.parametrize("name", IMAGES)
def test_image_opens_with_its_data_and_stays_writable(start_cluster, tmp_path, name):
    cluster = start_cluster(**IMAGE_OPTIONS)
    cluster.stop_all()
    shutil.unpack_archive(get_image_path(name), tmp_path / "image")
    for process in cluster.list_processes("etcd"):
        restore_etcd_member(process, tmp_path / "image" / SNAPSHOT_NAME)
    for process in cluster.list_processes("storage"):
        shutil.rmtree(process["data_directory"])
        shutil.move(tmp_path / "image" / process["name"], process["data_directory"])

    cluster.start_all()
    assert_three_copies(cluster)
    assert sorted(disk["state"] for disk in cluster.list_disks()) == ["active"] * 4 + ["drained"]
    for volume in IMAGES[name].volumes:
        handle = cluster.connect(volume)
        assert_contents(handle, compute_contents(volume, IMAGES[name].block_count))
        handle.pwrite(make_block("new"), 0)
        assert_contents(cluster.connect(volume, gateway=1), make_block("new"))

    if not name.startswith("format-3"):
        finish_upgrade(cluster)
    wait_until(lambda: read_disk_formats(cluster) == {3}, "every disk has format 3")
    cluster.kill_processes(*cluster.list_process_names("storage"))
    cluster.start_all()
    assert_three_copies(cluster)
    for volume in IMAGES[name].volumes:
        contents = compute_contents(volume, IMAGES[name].block_count)
        assert_contents(cluster.connect(volume), make_block("new") + contents[BLOCK_SIZE:])
