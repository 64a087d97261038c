"""Stopped clusters that released programs have written; make_cluster_image.py creates them.

An image holds the data directory of each storage server and a snapshot of etcd.
"""

import shutil
import tomllib
from dataclasses import dataclass
from pathlib import Path

from harness.cluster import BLOCK_SIZE, MIB, JsonObject
from harness.local_cluster import LocalCluster
from harness.programs import REPOSITORY_ROOT, run_program

IMAGE_OPTIONS = {"servers": 5, "disks_per_server": 1, "racks": 5, "extent_size": "1MiB"}
# The map of each image has addresses with ports below this one.
IMAGE_END_PORT = 17000
VOLUME_SIZE = 4 * MIB
SNAPSHOT_NAME = "map.snapshot"
BACKUP_NAME = "map.backup"
# In a crashed image, one replica of each of these blocks of volume "takeover" holds a write of the
# former writer that was never acknowledged.
DIVERGENT_BLOCKS = (8, 9, 10)


@dataclass
class Image:
    format_version: int
    volumes: tuple[str, ...]
    block_count: int = 40
    is_encrypted: bool = False
    # Every process was killed during a drain and a takeover. Such an image also has a map backup.
    is_crashed: bool = False


IMAGES = {
    "format-1": Image(1, ("ordinary", "shared")),
    "format-1-crashed": Image(1, ("ordinary", "shared", "takeover"), 64, is_crashed=True),
    "format-2": Image(2, ("ordinary", "shared", "striped")),
    "format-2-crashed": Image(2, ("ordinary", "shared", "takeover"), 64, is_crashed=True),
    # Encrypted blocks cannot be compressed, so this image has few.
    "format-2-encrypted": Image(2, ("striped",), block_count=1, is_encrypted=True),
    "format-3": Image(3, ("ordinary", "shared", "striped")),
    "format-3-crashed": Image(3, ("ordinary", "shared", "takeover"), 64, is_crashed=True),
    "format-3-encrypted": Image(3, ("striped",), block_count=1, is_encrypted=True),
}


def get_image_path(name: str) -> Path:
    return REPOSITORY_ROOT / f"tests/data/cluster-{name}.tar.xz"


def make_block(label: str) -> bytes:
    return label.encode().ljust(32, b".") * (BLOCK_SIZE // 32)


def list_changes(volume: str, block_count: int) -> list[tuple[int, bytes]]:
    """Returns (offset, data) pairs with a rewrite, a partial write and a zeroed block."""
    indices = range(block_count)
    changes = [(index * BLOCK_SIZE, make_block(f"{volume} {index}")) for index in indices]
    changes += [(3 * BLOCK_SIZE, make_block("rewritten")), (5 * BLOCK_SIZE, bytes(BLOCK_SIZE))]
    return changes + ([(BLOCK_SIZE + 4096, b"partial." * 512)] if volume == "ordinary" else [])


def compute_contents(volume: str, block_count: int) -> bytes:
    contents = bytearray(VOLUME_SIZE)
    for offset, data in list_changes(volume, block_count):
        contents[offset:offset + len(data)] = data
    return bytes(contents)


def restore_etcd_member(process: JsonObject, snapshot_path: Path) -> None:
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


def install_image(cluster: LocalCluster, name: str) -> Path:
    """Stops `cluster` and replaces its data. Returns the directory with the snapshot and backup."""
    cluster.stop_all()
    directory = cluster.directory / "image"
    shutil.unpack_archive(get_image_path(name), directory)
    for process in cluster.list_processes("etcd"):
        restore_etcd_member(process, directory / SNAPSHOT_NAME)
    for process in cluster.list_processes("storage"):
        shutil.rmtree(process["data_directory"])
        shutil.move(directory / process["name"], process["data_directory"])
    return directory
