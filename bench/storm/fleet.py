"""The fleet of the storm scenarios.

A production disk holds 1 TB, so a flagged one gives each healthy disk minutes of work. To get
seconds of it from one machine's memory, only the flagged disks are large: each group of "archive"
disks holds one copy of every extent of some cold volumes. The ordinary disks hold the other
copies and all of the clients' volumes, so they are sources and targets under full client load.
"""

import contextlib
import time
from collections.abc import Iterator
from dataclasses import dataclass

from cluster import MIB, Cluster, JsonObject, Options, open_cluster
from recording import Recording, VolumeSet, record_load

DISKS_PER_SERVER = 4
# One of this many disks is flagged: 400 of 12,000.
STORM_DIVISOR = 30
# 250,000 reads and 80,000 writes a second on 12,000 disks.
OPERATIONS_PER_DISK = 27.5
READ_SHARE = 250 / 330
CLIENT_BYTES_PER_DISK = 12 * MIB
FINAL_FILL_LEVEL = 0.75
# The file size of an archive disk per stored byte, with slot headers and unused slots.
ARCHIVE_OVERHEAD = 1.15
WARM_UP_SECONDS = 3


@dataclass(frozen=True)
class Fleet:
    cluster: Cluster
    options: Options
    client_volumes: VolumeSet
    extra_volumes: VolumeSet
    ordinary_ids: list[str]
    archive_groups: list[list[str]]

    def select_ordinary_disks(self, count: int) -> list[str]:
        """Returns disks of different servers, other than those of the archive disks."""
        disks = self.cluster.list_disks()
        by_server = {disks[disk_id]["server"]: disk_id for disk_id in self.ordinary_ids}
        return [by_server[f"storage-{len(by_server) - 1 - index}"] for index in range(count)]

    def count_used_bytes(self, disk_ids: list[str]) -> int:
        disks = self.cluster.list_disks()
        return sum(disks[disk_id]["used_bytes"] for disk_id in disk_ids)

    @contextlib.contextmanager
    def record_client_load(self) -> Iterator[Recording]:
        """Applies the production load per disk, and yields after the baseline period."""
        rate = round(OPERATIONS_PER_DISK * len(self.ordinary_ids))
        flags = {"rate": rate, "read_share": READ_SHARE, "threads": 4}
        with record_load(self.client_volumes, **flags) as recording:
            time.sleep(WARM_UP_SECONDS)
            recording.mark_event("baseline")
            time.sleep(self.options.baseline_seconds)
            yield recording


def compare_latency(recording: Recording, start_time: float, end_time: float) -> JsonObject:
    """Compares a window with the time from the "baseline" event to the "flagged" event."""
    baseline = recording.load.summarize_window(
        recording.events["baseline"], recording.events["flagged"] - 0.25
    )
    during = recording.load.summarize_window(start_time, end_time)
    ratios = {
        f"{key}_ratio": during[f"{key}_ms"] / baseline[f"{key}_ms"]
        for key in ("read_p99", "write_p99", "read_p999", "write_p999")
    }
    return {"baseline": baseline, "during": during} | ratios


def add_archive_disks(cluster: Cluster, server: str, count: int, stored_bytes: int) -> list[str]:
    """The files are sparse, and so large that placement gives them a copy of every extent."""
    disk_ids = []
    for index in range(count):
        path = cluster.directory / f"{server}-archive-{index}.img"
        with path.open("wb") as file:
            file.truncate(8 * stored_bytes // count // MIB * MIB)
        disk_ids.append(cluster.run("disk", "add", "--server", server, "--path", path).strip())
    return disk_ids


@contextlib.contextmanager
def open_fleet(
    options: Options, group_count: int = 1, group_size: int = 4, remaining_share: float = 1,
    **flags: object,
) -> Iterator[Fleet]:
    """Yields a filled and aged fleet of `hdd` disks, and verifies all data afterwards.

    The data fits on `remaining_share` of the ordinary disks, less the share of a storm.
    """
    server_count = -(-options.disk_count * (STORM_DIVISOR + 1) // STORM_DIVISOR // DISKS_PER_SERVER)
    disk_count = server_count * DISKS_PER_SERVER
    client_bytes = CLIENT_BYTES_PER_DISK * disk_count
    extra_bytes = client_bytes // 3
    # The ordinary disks in the archive disks' servers hold no cold data at first.
    fill_level = FINAL_FILL_LEVEL * remaining_share * (1 - group_count / server_count)
    hot_file_bytes = 3 * (client_bytes + extra_bytes) / fill_level
    cold_bytes = int(
        (options.memory_bytes - hot_file_bytes) / (3 / fill_level + group_count * ARCHIVE_OVERHEAD)
    )
    if cold_bytes < disk_count * 4 * MIB:
        raise ValueError(f"memory_bytes={options.memory_bytes} is too little for {disk_count=}")
    disk_mebibytes = int(hot_file_bytes + 3 * cold_bytes / fill_level) // disk_count // MIB
    # The data is written without modelled delays, which saves minutes and gives the same layout.
    with open_cluster(
        options, options.memory_directory, servers=server_count,
        disks_per_server=DISKS_PER_SERVER, disk_size=f"{disk_mebibytes}MiB", **flags,
    ) as cluster:
        ordinary_ids = list(cluster.list_disks())
        client_volumes = VolumeSet(cluster, "client", disk_count, client_bytes)
        extra_volumes = VolumeSet(cluster, "extra", server_count, extra_bytes)
        cold_volumes = VolumeSet(cluster, "cold", 16, cold_bytes)
        client_volumes.fill_and_age()
        extra_volumes.fill_and_age()
        groups = [
            add_archive_disks(cluster, f"storage-{index}", group_size, cold_bytes)
            for index in range(group_count)
        ]
        cold_volumes.fill_and_age()
        cluster.set_disk_model("hdd")
        yield Fleet(cluster, options, client_volumes, extra_volumes, ordinary_ids, groups)
        cluster.set_disk_model("none")
        for volumes in (client_volumes, extra_volumes, cold_volumes):
            volumes.verify_contents()
