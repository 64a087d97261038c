"""Clusters whose hard disks use the write log, and observations of that log."""

import os
from typing import Any

from harness.cluster import BLOCK_SIZE, Cluster, JsonObject
from harness.local_cluster import LocalCluster
from harness.polling import wait_until

# A hard disk below 150 MiB has no ring.
HARD_DISK_OPTIONS: dict[str, object] = {
    "servers": 4, "racks": 4, "disk_model": "nearline", "disk_size": "256MiB",
}
FLASH_OPTIONS = HARD_DISK_OPTIONS | {"flash_size": "64MiB"}
# Operations a second per client that the simulated hard disks sustain without the log.
CLIENT_RATE = 15


def list_flash_devices(cluster: LocalCluster, server: str | None = None) -> list[JsonObject]:
    return [row for row in cluster.run_json("flash", "list") if server in (None, row["server"])]


def get_flash_device(cluster: LocalCluster, flash_id: str) -> JsonObject:
    return next(row for row in list_flash_devices(cluster) if row["id"] == flash_id)


def wait_for_flash_condition(cluster: LocalCluster, flash_id: str, condition: str) -> None:
    wait_until(lambda: get_flash_device(cluster, flash_id)["condition"] == condition,
               f"{flash_id} in {condition=}")


def wait_for_flash_writes(cluster: LocalCluster, flash_id: str) -> None:
    """Waits until a running load has appended another 16 blocks to the device."""
    minimum_bytes = get_flash_device(cluster, flash_id)["log_written_bytes"] + 16 * BLOCK_SIZE
    wait_until(lambda: get_flash_device(cluster, flash_id)["log_written_bytes"] >= minimum_bytes,
               f"log_written_bytes>={minimum_bytes} on {flash_id}")


def sum_disk_field(cluster: LocalCluster, server: str, field: str) -> int:
    return sum(disk[field] for disk in cluster.list_disks() if disk["server"] == server)


def wait_for_dirty_blocks(cluster: LocalCluster) -> None:
    """Waits until a running load has left blocks on every server that only the log has."""
    for server in cluster.list_process_names("storage"):
        wait_until(lambda name=server: sum_disk_field(cluster, name, "dirty_block_count"),
                   f"dirty_block_count>0 on {server}")


def overwrite_blocks(handle: Any, contents: bytearray, block_count: int) -> None:
    """Writes new data to the first `block_count` blocks, one request each, and to `contents`."""
    for offset in range(0, block_count * BLOCK_SIZE, BLOCK_SIZE):
        contents[offset:offset + BLOCK_SIZE] = os.urandom(BLOCK_SIZE)
        handle.pwrite(contents[offset:offset + BLOCK_SIZE], offset)


def overwrite_until_logged(
    cluster: LocalCluster, handle: Any, contents: bytearray, block_count: int, servers: list[str]
) -> None:
    """Repeats `overwrite_blocks` until `servers` log, and then once more."""

    def has_logged_writes() -> bool:
        overwrite_blocks(handle, contents, block_count)
        return all(sum_disk_field(cluster, server, "dirty_block_count") for server in servers)

    wait_until(has_logged_writes, f"dirty_block_count>0 on {servers=}")
    overwrite_blocks(handle, contents, block_count)


def list_servers_with_lost_log(cluster: LocalCluster) -> list[str]:
    return [path.split("/")[0] for path, text in cluster.read_logs().items()
            if "a ring of the write log is lost" in text]


def list_check_codes(cluster: Cluster) -> list[str]:
    return [check["code"] for check in cluster.get_status()["checks"]]
