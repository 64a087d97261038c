"""Changes to data directories that imitate replaced, restored or damaged hardware."""

import mmap
import shutil
from pathlib import Path

from harness.cluster import MIB
from harness.local_cluster import LocalCluster
from harness.programs import run_program

MINIMUM_DISK_FILE_SIZE = 48 * MIB
SIGNATURE_SIZE = 256


def get_data_directory(cluster: LocalCluster, name: str) -> Path:
    return Path(cluster.get_process(name)["data_directory"])


def get_snapshot_path(cluster: LocalCluster, name: str) -> Path:
    return cluster.directory / f"snapshot-of-{name}"


def save_snapshot(cluster: LocalCluster, name: str) -> None:
    """Copies the data directory of a process while it is paused, as a disk snapshot would."""
    cluster.pause_processes(name)
    source = get_data_directory(cluster, name)
    run_program("cp", "-a", "--sparse=always", source, get_snapshot_path(cluster, name))
    cluster.resume_processes(name)


def restore_snapshot(cluster: LocalCluster, name: str) -> None:
    data_directory = get_data_directory(cluster, name)
    shutil.rmtree(data_directory)
    get_snapshot_path(cluster, name).rename(data_directory)


def empty_data_directory(cluster: LocalCluster, name: str) -> None:
    data_directory = get_data_directory(cluster, name)
    shutil.rmtree(data_directory)
    data_directory.mkdir()


def list_disk_files(cluster: LocalCluster, server: str) -> list[Path]:
    paths = sorted(get_data_directory(cluster, server).rglob("*"))
    return [path for path in paths if path.stat().st_size >= MINIMUM_DISK_FILE_SIZE]


def find_stored_copies(cluster: LocalCluster, contents: bytes) -> dict[Path, int]:
    """Returns the disk files that hold a part of a random block, with the offset of that part."""
    offsets = {}
    for server in cluster.list_process_names("storage"):
        for path in list_disk_files(cluster, server):
            with path.open("rb") as disk_file:
                with mmap.mmap(disk_file.fileno(), 0, prot=mmap.PROT_READ) as mapping:
                    offsets[path] = mapping.find(contents[:SIGNATURE_SIZE])
    return {path: offset for path, offset in offsets.items() if offset >= 0}


def damage_stored_copy(path: Path, offset: int) -> None:
    """Inverts one byte of the part that `find_stored_copies` found."""
    with path.open("r+b", buffering=0) as disk_file:
        disk_file.seek(offset)
        original_byte = disk_file.read(1)[0]
        disk_file.seek(offset)
        disk_file.write(bytes([original_byte ^ 0xFF]))
