"""The two fleets of the storm scenarios.

A production disk holds 1 TB, so a flagged one gives each healthy disk minutes of work. One
machine's memory gives seconds of it, in one of two ways.

In the rolling fleet, drained disks return to service and others are flagged, so that the same
bytes move for as long as a scenario needs.

In the archive fleet, only the flagged disks are large: each group of them holds one copy of every
extent of some cold volumes. The ordinary disks hold the other copies and all of the clients'
volumes, so they are sources and targets under full client load.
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
WARM_UP_SECONDS = 2
# The most disks of the rolling fleet that are flagged at a time, and their usual number.
MAXIMUM_FLAGGED_COUNT = 12
MEAN_FLAGGED_COUNT = 8
# The mean share of a rolling disk's file that holds data. The fullest disks hold twice as much.
ROLLING_FILL_LEVEL = 0.38


@dataclass(frozen=True)
class Fleet:
    cluster: Cluster
    options: Options
    client_volumes: VolumeSet
    other_volumes: VolumeSet
    ordinary_ids: list[str]
    archive_groups: list[list[str]]
    # The disks among which the client load is shared before the flags.
    loaded_disk_count: int

    def select_ordinary_disks(self, count: int) -> list[str]:
        """Returns disks of different servers, other than those of the archive disks."""
        disks = self.cluster.list_disks()
        by_server = {disks[disk_id]["server"]: disk_id for disk_id in self.ordinary_ids}
        return [by_server[f"storage-{len(by_server) - 1 - index}"] for index in range(count)]

    def count_used_bytes(self, disk_ids: list[str]) -> int:
        disks = self.cluster.list_disks()
        return sum(disks[disk_id]["used_bytes"] for disk_id in disk_ids)

    @contextlib.contextmanager
    def record_client_load(self, baseline_seconds: float) -> Iterator[Recording]:
        """Applies the production load per disk, and yields after the baseline period."""
        rate = round(OPERATIONS_PER_DISK * self.loaded_disk_count)
        flags = {"rate": rate, "read_share": READ_SHARE, "threads": 4}
        with record_load(self.client_volumes, **flags) as recording:
            time.sleep(WARM_UP_SECONDS)
            recording.mark_event("baseline")
            time.sleep(baseline_seconds)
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
def apply_hdd_model(fleet: Fleet) -> Iterator[None]:
    """Data is written before, and verified after, without modelled delays, which saves minutes."""
    fleet.cluster.set_disk_model("hdd")
    yield
    fleet.cluster.set_disk_model("none")
    fleet.client_volumes.verify_contents()
    fleet.other_volumes.verify_contents()


@contextlib.contextmanager
def open_rolling_fleet(options: Options) -> Iterator[Fleet]:
    """Yields equal `hdd` disks with aged data. `other_volumes` hold a quarter of it."""
    server_count = -(-(options.disk_count + MAXIMUM_FLAGGED_COUNT) // DISKS_PER_SERVER)
    disk_count = server_count * DISKS_PER_SERVER
    volume_bytes = int(options.memory_bytes * ROLLING_FILL_LEVEL / 3)
    with open_cluster(
        options, options.memory_directory, servers=server_count, disks_per_server=DISKS_PER_SERVER,
        disk_size=f"{options.memory_bytes // disk_count // MIB}MiB",
    ) as cluster:
        client_volumes = VolumeSet(cluster, "client", disk_count, volume_bytes * 3 // 4)
        extra_volumes = VolumeSet(cluster, "extra", server_count, volume_bytes // 4)
        client_volumes.fill_and_age()
        extra_volumes.fill_and_age()
        disk_ids = list(cluster.list_disks())
        healthy_count = disk_count - MEAN_FLAGGED_COUNT
        fleet = Fleet(cluster, options, client_volumes, extra_volumes, disk_ids, [], healthy_count)
        with apply_hdd_model(fleet):
            yield fleet


@contextlib.contextmanager
def open_archive_fleet(
    options: Options, group_count: int = 1, group_size: int = 4, remaining_share: float = 1
) -> Iterator[Fleet]:
    """Yields `hdd` disks with aged data. `other_volumes` are the cold ones.

    The data fits on `remaining_share` of the ordinary disks, less the share of a storm.
    """
    server_count = -(-options.disk_count * (STORM_DIVISOR + 1) // STORM_DIVISOR // DISKS_PER_SERVER)
    disk_count = server_count * DISKS_PER_SERVER
    client_bytes = CLIENT_BYTES_PER_DISK * disk_count
    # The ordinary disks in the archive disks' servers hold no cold data at first.
    fill_level = FINAL_FILL_LEVEL * remaining_share * (1 - group_count / server_count)
    hot_file_bytes = 3 * client_bytes / fill_level
    cold_bytes = int(
        (options.memory_bytes - hot_file_bytes) / (3 / fill_level + group_count * ARCHIVE_OVERHEAD)
    )
    if cold_bytes < disk_count * 4 * MIB:
        raise ValueError(f"memory_bytes={options.memory_bytes} is too little for {disk_count=}")
    disk_mebibytes = int(hot_file_bytes + 3 * cold_bytes / fill_level) // disk_count // MIB
    with open_cluster(
        options, options.memory_directory, servers=server_count,
        disks_per_server=DISKS_PER_SERVER, disk_size=f"{disk_mebibytes}MiB",
    ) as cluster:
        ordinary_ids = list(cluster.list_disks())
        client_volumes = VolumeSet(cluster, "client", disk_count, client_bytes)
        cold_volumes = VolumeSet(cluster, "cold", 16, cold_bytes)
        client_volumes.fill_and_age()
        groups = [
            add_archive_disks(cluster, f"storage-{index}", group_size, cold_bytes)
            for index in range(group_count)
        ]
        cold_volumes.fill_and_age()
        fleet = Fleet(
            cluster, options, client_volumes, cold_volumes, ordinary_ids, groups, disk_count
        )
        with apply_hdd_model(fleet):
            yield fleet
