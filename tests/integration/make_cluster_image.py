"""Writes one of cluster_images.IMAGES to tests/data, with the program of its release:

    EVAC_BINARY=PATH PYTHONPATH=. python3 tests/integration/make_cluster_image.py NAME
"""

import re
import sys
import tarfile
import tempfile
from pathlib import Path
from typing import Any

import rpc_connection
from cluster_images import (
    BACKUP_NAME, DIVERGENT_BLOCKS, IMAGE_END_PORT, IMAGE_OPTIONS, IMAGES, SNAPSHOT_NAME,
    VOLUME_SIZE, Image, get_image_path, list_changes, make_block,
)
from conftest import open_cluster
from harness.cluster import BLOCK_SIZE
from harness.local_cluster import LocalCluster
from harness.polling import wait_until

VOLUME_FLAGS = {"shared": ["--shared"], "striped": ["--stripe-width=3", "--stripe-unit=128KiB"]}
WRITE_BLOCK_METHOD = 2
FIRST_BLOCKS_OF_EXTENTS = (0, 16, 32, 48)


def fill_volumes(cluster: LocalCluster, image: Image) -> None:
    for volume in image.volumes:
        flags = VOLUME_FLAGS.get(volume, [])
        cluster.run("volume", "create", volume, "--size", VOLUME_SIZE, *flags)
        handle = cluster.connect(volume)
        for offset, data in list_changes(volume, image.block_count):
            handle.pwrite(data, offset) if any(data) else handle.zero(len(data), offset)
        handle.shutdown()


def find_block_outside_disk(cluster: LocalCluster, volume: str, disk_id: str) -> int:
    return next(block for block in FIRST_BLOCKS_OF_EXTENTS
                if disk_id not in cluster.locate_block(volume, block)["disks"])


def write_outdated_block(cluster: LocalCluster, volume: str, block: int) -> Any:
    """Returns the open handle. The loss of the block's next write then shows in a comparison."""
    handle = cluster.connect(volume)
    handle.pwrite(make_block("outdated"), block * BLOCK_SIZE)
    return handle


def write_to_one_replica(cluster: LocalCluster, disk_id: str, block: int) -> None:
    volume_id = next(int(volume["id"]) for volume in cluster.run_json("volume", "list")
                     if volume["name"] == "takeover")
    epoch = cluster.locate_block("takeover", block)["epoch"]
    connection = rpc_connection.RpcConnection(cluster.get_disk(disk_id)["address"], None)
    data = make_block("unacknowledged")

    def send_write(generation: int) -> int:
        header = (int(disk_id.removeprefix("disk-")), volume_id, 0, epoch, 0, generation)
        return connection.call(WRITE_BLOCK_METHOD, *header, block, generation, 1000,
                               rpc_connection.compute_crc32c(data), BLOCK_SIZE, 0, payload=data)

    # The refusal names the present generation.
    send_write(1)
    match = re.search(rb"is below (\d+)", connection.last_body)
    assert match and send_write(int(match[1])) == rpc_connection.SUCCESS, connection.last_body


def start_takeover(cluster: LocalCluster, holder_id: str) -> Any:
    """Returns the new writer, whose takeover cannot complete without the disk `holder_id`."""
    block = find_block_outside_disk(cluster, "takeover", holder_id)
    former_writer = write_outdated_block(cluster, "takeover", block)
    for divergent_block in DIVERGENT_BLOCKS:
        write_to_one_replica(cluster, holder_id, divergent_block)
    cluster.kill_processes("gateway-0", cluster.get_disk(holder_id)["server"])
    del former_writer
    cluster.wait_for_disk_state(holder_id, "offline")
    cluster.start_process("gateway-0")
    writer = cluster.connect("takeover", gateway=1)
    writer.pwrite(make_block(f"takeover {block}"), block * BLOCK_SIZE)
    return writer


def start_drain(cluster: LocalCluster, offline_id: str) -> Any:
    """Returns a writer whose last write only the new replica set of a moving extent holds."""
    block = find_block_outside_disk(cluster, "ordinary", offline_id)
    writer = write_outdated_block(cluster, "ordinary", block)
    cluster.run("sim", "slow", *set(cluster.list_disk_ids()) - {offline_id}, "--latency", "200ms")
    cluster.run("disk", "drain", cluster.locate_block("ordinary", block)["disks"][0])
    wait_until(lambda: cluster.locate_block("ordinary", block)["moving"], "the move", interval=0)
    writer.pwrite(make_block(f"ordinary {block}"), block * BLOCK_SIZE)
    assert cluster.locate_block("ordinary", block)["moving"], "the move has ended; try again"
    return writer


def make_image(name: str, directory: Path) -> None:
    image = IMAGES[name]
    rpc_connection.WIRE_FORMAT_VERSION = image.format_version
    options = IMAGE_OPTIONS | {"grace_period": "1h"}
    if image.format_version > 1:
        options["plaintext_disks"] = not image.is_encrypted
    with open_cluster(directory, **options) as cluster:
        assert cluster.base_port < IMAGE_END_PORT, f"{cluster.base_port=}; stop other clusters"
        names = [process["name"] for process in cluster.list_processes()
                 if process["role"] != "etcd"]
        fill_volumes(cluster, image)
        writers = []
        if image.is_crashed:
            cluster.run("map", "backup", directory / BACKUP_NAME)
            holder_id = cluster.locate_block("takeover", 0)["disks"][0]
            writers += [start_takeover(cluster, holder_id), start_drain(cluster, holder_id)]
        else:
            drained_id = cluster.locate_block(image.volumes[0], 0)["disks"][0]
            cluster.run("disk", "drain", drained_id, "--wait")
        cluster.kill_processes(*set(names) - cluster.stopped_names)
        address = cluster.list_processes("etcd")[0]["address"]
        saved = cluster.run_etcdctl(address, "snapshot", "save", directory / SNAPSHOT_NAME)
        assert saved.returncode == 0, saved.stderr
        with tarfile.open(get_image_path(name), "w:xz") as archive:
            for path in directory.glob("map.*"):
                archive.add(path, path.name)
            for process in cluster.list_processes("storage"):
                archive.add(process["data_directory"], process["name"])


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        make_image(sys.argv[1], Path(temporary_directory))
