"""Samples a drain, and computes its figures."""

import time
from dataclasses import dataclass, field

import numpy as np

from harness.bench_cluster import BenchCluster
from harness.cluster import BLOCK_SIZE, GIB, MIB, JsonObject
from harness.image import Shape, list_extents
from harness.request_trace import Mask, RequestTrace
from host import read_resident_bytes

SAMPLE_SECONDS = 0.5
MAP_SAMPLE_SECONDS = 10
WINDOW_SECONDS = 10
# A p99 may exceed its idle value by this factor, or by this time.
LATENCY_RATIO = 1.25
LATENCY_ALLOWANCE_MS = 5


@dataclass
class Drain:
    shape: Shape
    flagged_ids: list[str]
    total_bytes: int = 0
    is_complete: bool = False
    # The largest growth of a storage process, per disk.
    memory_bytes: float = 0
    times: list[float] = field(default_factory=list)
    # Flushed on the targets.
    copied_bytes: list[int] = field(default_factory=list)
    maps: list[tuple[float, list[list[JsonObject]]]] = field(default_factory=list)

    def record_progress(self, cluster: BenchCluster, command: list[str], timeout: float) -> None:
        """Runs `command` on the flagged disks, and samples until they hold no extent."""
        disks = cluster.get_disks_by_id()
        self.total_bytes = sum(disks[key]["used_bytes"] for key in self.flagged_ids)
        initial_count = sum(disk["copied_block_count"] for disk in disks.values())
        initial_memory = {
            process["pid"]: read_resident_bytes(process["pid"])
            for process in cluster.list_processes() if process["role"] == "storage"
        }
        self.times, self.copied_bytes = [time.time()], [0]
        cluster.run_json(*command, *self.flagged_ids)
        while not self.is_complete and time.time() < self.times[0] + timeout:
            time.sleep(SAMPLE_SECONDS)
            disks = cluster.get_disks_by_id()
            self.times.append(time.time())
            block_count = sum(disk["copied_block_count"] for disk in disks.values())
            self.copied_bytes.append((block_count - initial_count) * BLOCK_SIZE)
            self.is_complete = all(disks[key]["extent_count"] == 0 for key in self.flagged_ids)
            for process_id, initial_bytes in initial_memory.items():
                growth = read_resident_bytes(process_id) - initial_bytes
                self.memory_bytes = max(self.memory_bytes, growth / self.shape.disks_per_server)
            if self.times[-1] - self.times[0] >= (len(self.maps) + 0.5) * MAP_SAMPLE_SECONDS:
                self.maps.append((time.time(), list_extents(cluster, self.shape)))

    def compute_completion_figures(self) -> JsonObject:
        """A drain that was cut off has the rate 0, because its read-backs are outstanding."""
        copy_end_time = self.times[self.copied_bytes.index(self.copied_bytes[-1])]
        healthy_count = self.shape.disk_count - len(self.flagged_ids)
        megabytes = self.total_bytes / healthy_count / 1e6 if self.is_complete else 0
        figures: JsonObject = {}
        for suffix, end_time in (("", self.times[-1]), ("_to_three_copies", copy_end_time)):
            seconds = max(end_time - self.times[0], SAMPLE_SECONDS)
            figures[f"rate{suffix}"] = round(megabytes / seconds, 2)
            figures[f"seconds{suffix}"] = round(seconds)
        return figures

    def get_flush_rate(self, start_time: float, end_time: float) -> float:
        """Returns MB/s per healthy disk. It omits the read-back, so it exceeds the drain's rate."""
        first, last = np.interp([start_time, end_time], self.times, self.copied_bytes)
        unique_share = min(self.total_bytes / max(self.copied_bytes[-1], 1), 1)
        disk_seconds = (self.shape.disk_count - len(self.flagged_ids)) * (end_time - start_time)
        return round(float(last - first) * unique_share / disk_seconds / 1e6, 2)

    def get_window_starts(self) -> list[float]:
        window_count = max(int((self.times[-1] - self.times[0]) / WINDOW_SECONDS), 1)
        return [self.times[0] + index * WINDOW_SECONDS for index in range(window_count)]

    def select_affected_requests(self, trace: RequestTrace) -> tuple[Mask, Mask]:
        """Returns the requests to moving extents, and to extents with a copy on a target disk."""
        is_moving, is_on_target = np.zeros((2, trace.times.size), dtype=bool)
        for sample_time, volumes in self.maps:
            targets = {
                disk for extents in volumes for extent in extents
                for disk in set(extent.get("next_disks", [])) - set(extent["disks"])
            }
            states = np.array([
                [(extent["moving"], not targets.isdisjoint(extent["disks"])) for extent in extents]
                for extents in volumes
            ])
            margin = MAP_SAMPLE_SECONDS / 2
            mask = trace.select_interval(sample_time - margin, sample_time + margin)
            extent_indices = self.shape.get_extent_indices(trace.offsets[mask])
            selected = states[trace.volume_indices[mask], extent_indices]
            is_moving[mask], is_on_target[mask] = selected.T
        return is_moving, is_on_target

    def compute_series(self, trace: RequestTrace) -> JsonObject:
        """Returns the flush rate and the p99 of each window, from before the drain on."""
        starts = [self.times[0] - WINDOW_SECONDS * count for count in (2, 1)]
        windows = [(start, start + WINDOW_SECONDS) for start in starts + self.get_window_starts()]
        return {
            "seconds": [round(start - self.times[0]) for start, _ in windows],
            "flush_rate": [self.get_flush_rate(*window) for window in windows],
            "p99_ms": [
                trace.get_percentiles(trace.select_interval(*window), 99) for window in windows
            ],
        }

    def compute_figures(self, trace: RequestTrace, baseline_start_time: float) -> JsonObject:
        """Pairs are for reads and writes."""
        start_time, end_time = self.times[0], self.times[-1]
        baseline = trace.select_interval(baseline_start_time, start_time - 0.5)
        during = trace.select_interval(start_time, end_time)
        is_moving, is_on_target = self.select_affected_requests(trace)
        first_window = trace.select_interval(start_time, start_time + WINDOW_SECONDS)
        limits = [
            max(LATENCY_RATIO * value, value + LATENCY_ALLOWANCE_MS)
            for value in trace.get_percentiles(baseline, 99)
        ]

        def get_limit_shares(mask: Mask) -> list[float]:
            values = trace.get_percentiles(mask, 99)
            return [round(value / limit, 3) for value, limit in zip(values, limits)]

        window_ratios = [
            trace.get_ratios(trace.select_interval(start, start + WINDOW_SECONDS), baseline)
            for start in self.get_window_starts()
        ]
        return self.compute_completion_figures() | {
            "drained_gib": round(self.total_bytes / GIB),
            "flush_rate_at_10s": self.get_flush_rate(start_time + 6, start_time + 10),
            "baseline_p99_ms": trace.get_percentiles(baseline, 99),
            "p99_ms": trace.get_percentiles(during, 99),
            "p99_ratio": trace.get_ratios(during, baseline),
            "p99_limit_share": get_limit_shares(during),
            "first_window_limit_share": get_limit_shares(first_window),
            "p50_ratio": trace.get_ratios(during, baseline, 50),
            "p999_ratio": trace.get_ratios(during, baseline, 99.9),
            "worst_window_ratio": np.max(window_ratios, axis=0).tolist(),
            "moving_ratio": trace.get_ratios(during & is_moving, baseline),
            "target_ratio": trace.get_ratios(during & is_on_target, baseline),
            "maximum_ms": trace.get_percentiles(during, 100),
            "memory_mib_per_disk": round(self.memory_bytes / MIB),
        }
