"""A stopped cluster with aged data, from which each scenario starts."""

import json
import math
import re
import shutil
import subprocess
import time
import zlib
from dataclasses import astuple, dataclass
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from harness.bench_cluster import BenchCluster
from harness.cluster import BLOCK_SIZE, GIB, MIB, JsonObject

RACK_COUNT = 6
DISKS_PER_VOLUME = 3
STORM_DIVISOR = 30
# Clients use one block in this many, in every extent.
WORKING_SET_STRIDE = 128
# One block in this many is rewritten after the fill.
REWRITE_STRIDE = 17
# Of the capacity of each disk, if `Shape.is_full`.
FULL_SHARE = 0.71
# A host that is still providing the memory of new servers can delay their heartbeats.
START_SECONDS = 15
# The defaults of `evac volume create`.
STRIPE_WIDTH = 16
STRIPE_UNIT = MIB


@dataclass(frozen=True)
class Shape:
    disk_count: int
    disk_gib: float
    extent_size: int
    base_port: int
    # None for 1/30 of the disks.
    flagged_count: int | None = None
    disks_per_server: int = 5
    thread_count: int = 1
    # The size of each server's flash log device; 0 for none.
    flash_mib: int = 0
    # Fills every extent, instead of only those of the flagged disks.
    is_full: bool = False
    # With a model of a hard disk, the fill uses the write log, and spills its rewrites.
    fill_model: str = "none"
    # Of each disk; None for the size that its data fills to half, or to FULL_SHARE.
    capacity_gib: float | None = None

    def get_volume_size(self) -> int:
        return round(self.disk_gib * GIB)

    def get_capacity_mib(self) -> int:
        full_share = FULL_SHARE if self.is_full else 0.5
        return round(1024 * (self.capacity_gib or self.disk_gib / full_share))

    def get_server_count(self) -> int:
        return self.disk_count // self.disks_per_server

    def get_extent_count(self) -> int:
        """Of each volume."""
        return self.get_volume_size() // self.extent_size

    def get_stripe_width(self) -> int:
        """Is narrower than the default if the extents would not fill whole stripe groups."""
        return math.gcd(self.get_extent_count(), STRIPE_WIDTH)

    def get_extent_indices(self, offsets: NDArray[np.int_]) -> NDArray[np.int_]:
        width = self.get_stripe_width()
        return offsets // (width * self.extent_size) * width + offsets // STRIPE_UNIT % width

    def list_ranges(self, extent_index: int, block_stride: int) -> list[JsonObject]:
        """Returns the ranges of `evac bench` for one block in `block_stride` of an extent."""
        width = self.get_stripe_width()
        group_index, column_index = divmod(extent_index, width)
        group_size = width * self.extent_size
        period = math.lcm(block_stride * BLOCK_SIZE, STRIPE_UNIT)
        offsets = [
            (offset // STRIPE_UNIT * width + column_index) * STRIPE_UNIT + offset % STRIPE_UNIT
            for offset in range(0, min(period, self.extent_size), block_stride * BLOCK_SIZE)
        ]
        return [
            {"offset": group_index * group_size + offset, "length": group_size - offset,
             "stride": min(period * width, group_size)}
            for offset in offsets
        ]

    def get_addressed_bytes(self) -> int:
        """Of all clients."""
        stride = 1 if self.is_full else WORKING_SET_STRIDE
        return self.get_volume_count() * self.get_volume_size() // stride

    def get_volume_count(self) -> int:
        return self.disk_count // DISKS_PER_VOLUME


def list_extents(cluster: BenchCluster, shape: Shape) -> list[list[JsonObject]]:
    """Returns the extents of each volume."""
    indices = range(shape.get_volume_count())
    return [cluster.run_json("volume", "extents", f"bench-{index}") for index in indices]


def select_flagged_disks(cluster: BenchCluster, shape: Shape) -> list[str]:
    """The disks differ in rack and firmware, so that some extents have several flagged copies."""
    ids_by_path = {Path(disk["path"]): key for key, disk in cluster.get_disks_by_id().items()}
    server_count = shape.get_server_count()
    patterns = [
        f"storage-{index % server_count}/*/slot-{index % shape.disks_per_server}.img"
        for index in range(shape.flagged_count or max(round(shape.disk_count / STORM_DIVISOR), 1))
    ]
    return [
        next(key for path, key in ids_by_path.items() if path.match(pattern))
        for pattern in patterns
    ]


def write_ranges(path: Path, ranges: list[list[JsonObject]]) -> Path:
    volumes = {f"bench-{index}": volume_ranges for index, volume_ranges in enumerate(ranges)}
    path.write_text(json.dumps({"format": "evac-bench-ranges-1", "volumes": volumes}))
    return path


def fill_volumes(cluster: BenchCluster, shape: Shape) -> None:
    """Fills the extents of the flagged disks in a scattered order, and then the working set."""
    volume_count = shape.get_volume_count()
    for index in range(volume_count):
        cluster.run_json(
            "volume", "create", f"bench-{index}", size=f"{shape.get_volume_size() // MIB}MiB",
            stripe_width=shape.get_stripe_width(),
        )
    extent_counts = [disk["extent_count"] for disk in cluster.get_disks_by_id().values()]
    if max(extent_counts) > 1.25 * min(extent_counts) + 10:
        raise RuntimeError(f"disks were unavailable during placement: {extent_counts=}")
    flagged_ids = set(select_flagged_disks(cluster, shape))
    volumes = list_extents(cluster, shape)
    passes = [
        ("flagged", STRIPE_UNIT // BLOCK_SIZE, shape.is_full),
        ("rewritten", REWRITE_STRIDE, shape.is_full),
    ]
    if not shape.is_full:
        passes.append(("working-set", WORKING_SET_STRIDE, True))
    for name, block_stride, is_for_all in passes:
        ranges = [
            [
                block_range for index, extent in enumerate(extents)
                if is_for_all or flagged_ids & set(extent["disks"])
                for block_range in shape.list_ranges(index, block_stride)
            ]
            for extents in volumes
        ]
        cluster.run_json(
            "bench", mode="prefill", scatter=True, quiet=True, volume_count=volume_count,
            ranges=write_ranges(cluster.directory / f"{name}.json", ranges),
            # A deep queue on a few disks makes clients replace them as slow members.
            queue_depth=2 if name == "flagged" else 16,
            request_size=STRIPE_UNIT if name == "flagged" else BLOCK_SIZE,
        )
    moved_count = sum(
        not flagged_ids.intersection(before["disks"]).issubset(after["disks"])
        for extents in zip(volumes, list_extents(cluster, shape)) for before, after in zip(*extents)
    )
    if moved_count > 0:
        raise RuntimeError(f"extents left the flagged disks during the fill: {moved_count=}")


def copy_directory(source: Path, destination: Path) -> None:
    shutil.rmtree(destination, ignore_errors=True)
    subprocess.run(["cp", "--archive", source, destination], check=True)


def prepare_image(cluster: BenchCluster, shape: Shape, parent_directory: Path) -> Path:
    """Returns the directory of the image, which is created if it is missing."""
    # Programs differ in their disk format.
    name = "-".join(map(str, [*astuple(shape), zlib.crc32(bytes(cluster.binary))]))
    image_directory = parent_directory / name
    if image_directory.exists():
        return image_directory
    shutil.rmtree(cluster.directory, ignore_errors=True)
    cluster.directory.mkdir(parents=True)
    flash_flags = {"flash_size": f"{shape.flash_mib}MiB"} if shape.flash_mib else {}
    with cluster.start_processes(
        servers=shape.get_server_count(), disks_per_server=shape.disks_per_server,
        threads=shape.thread_count, racks=min(shape.get_server_count(), RACK_COUNT),
        disk_model=shape.fill_model, compact_disks=True, disk_size=f"{shape.get_capacity_mib()}MiB",
        extent_size=f"{shape.extent_size // 1024}KiB", grace_period="10m",
        base_port=shape.base_port, **flash_flags,
    ):
        # Only the flagged disks are full, which rebalancing would correct during the baseline.
        cluster.run_json("settings", "set", rebalancing="off")
        time.sleep(START_SECONDS)
        fill_volumes(cluster, shape)
        cluster.run_json("sim", "timing", "off")
    parent_directory.mkdir(parents=True, exist_ok=True)
    cluster.directory.rename(image_directory)
    return image_directory


def restore_image(
    cluster: BenchCluster, image_directory: Path, disk_model: str, read_cache_bytes: int = 0
) -> None:
    """`read_cache_bytes` is for each disk.

    The default cache would hold an unrealistic share of the small working set.
    """
    copy_directory(image_directory, cluster.directory)
    for path in cluster.directory.glob("cluster/storage-*/config.toml"):
        text = f'read_cache_size = "{read_cache_bytes}"\n{path.read_text()}'
        path.write_text(re.sub(r'(simulated_disk_model = )"\w+"', rf'\1"{disk_model}"', text))
