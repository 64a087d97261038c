"""The measures of the benchmark. Each returns its figures, with one value for each repetition."""

import concurrent.futures
import time

import numpy as np

from harness.cluster import BLOCK_SIZE, GIB, JsonObject
from harness.image import list_extents, select_flagged_disks
from harness.request_trace import Mask, RequestTrace
from testbed import STUDY_SIZE, Testbed

PHASE_SECONDS = 10
STORM_RAMP_SECONDS = 15
# On 120 disks.
STUDIES_PER_SECOND = 3


def measure_reads(testbed: Testbed, repeats: int) -> JsonObject:
    with testbed.start_load():
        return {
            f"read_{size}_depth_{depth}": [
                testbed.read_study(testbed.select_study_volume(), size, depth)
                for _ in range(repeats)
            ]
            for size, depth in (("1MiB", 4), ("128KiB", 1), ("1MiB", 1), ("4MiB", 16))
        }


def measure_writes(testbed: Testbed, repeats: int) -> JsonObject:
    def write_study(volume: str) -> float:
        report = testbed.run_bench(volume, mode="prefill", request_size="1MiB", queue_depth=16)
        return round(float(report["duration_seconds"]), 2)

    volumes = [testbed.create_volume(2 * STUDY_SIZE) for _ in range(repeats)]
    with testbed.start_load():
        return {
            "write": list(map(write_study, volumes)),
            "overwrite": list(map(write_study, volumes)),
            "read_after_overwrite": list(map(testbed.read_study, volumes)),
        }


def measure_rewritten_study(testbed: Testbed, repeats: int) -> JsonObject:
    """The blocks of the study are permuted among their own slots."""
    with testbed.suspend_timing():
        volumes = [testbed.create_filled_volume(2 * STUDY_SIZE) for _ in range(repeats)]
        for volume in volumes:
            testbed.run_bench(volume, mode="prefill", scatter=True)
    with testbed.start_load():
        return {"read_rewritten_study": list(map(testbed.read_study, volumes))}


def measure_rewritten_volume(testbed: Testbed, repeats: int) -> JsonObject:
    """The blocks of the study are scattered over full extents, so each takes a seek."""
    size = 16 * GIB
    volume = testbed.create_volume(size)
    with testbed.suspend_timing():
        testbed.run_bench(volume, size, mode="prefill", scatter=True, queue_depth=64)
    with testbed.start_load():
        seconds = []
        for _ in range(repeats):
            seconds.append(testbed.read_study(volume))
            # The read-ahead beyond the end of the study is still in progress.
            time.sleep(2)
        return {"read_rewritten_volume": seconds}


def measure_database(testbed: Testbed, repeats: int) -> JsonObject:
    with testbed.suspend_timing():
        volume = testbed.create_filled_volume(2 * STUDY_SIZE)
    with testbed.start_load():
        return {
            name: [
                round(testbed.run_bench(
                    volume, request_size="8KiB", queue_depth=32, pattern="uniform",
                    read_share=read_share, duration="3s",
                )["operations_per_second"])
                for _ in range(repeats)
            ]
            for name, read_share in (("reads_8KiB", 1), ("writes_8KiB", 0))
        }


def select_sharing_requests(testbed: Testbed, trace: RequestTrace, volume: str) -> Mask:
    """Returns the requests to extents that share a disk with `volume`."""
    extents = testbed.cluster.run_json("volume", "extents", volume)
    disks = {disk for extent in extents for disk in extent["disks"]}
    is_sharing = np.array([
        [not disks.isdisjoint(extent["disks"]) for extent in extents]
        for extents in list_extents(testbed.cluster, testbed.shape)
    ])
    extent_indices = testbed.shape.get_extent_indices(trace.offsets)
    return np.asarray(is_sharing[trace.volume_indices, extent_indices])


def measure_neighbors(testbed: Testbed, repeats: int, **layout_flags: object) -> JsonObject:
    """The ratios are those of the load's read and write p99 to their values just before."""
    with testbed.suspend_timing():
        volume = testbed.create_filled_volume(4 * STUDY_SIZE, **layout_flags)
    volume_flags = testbed.make_bench_flags(volume, 4 * STUDY_SIZE)
    phases = []
    with testbed.start_load():
        for name, read_share in [("reader", 1), ("writer", 0)] * repeats:
            time.sleep(PHASE_SECONDS + 1)
            report = testbed.cluster.run_json(
                "bench", pattern="sequential", request_size="4MiB", queue_depth=16, quiet=True,
                read_share=read_share, duration=f"{PHASE_SECONDS}s", **volume_flags,
            )
            phases.append((name, report["start_time"], report["bytes_per_second"]))
    trace = RequestTrace(testbed.trace_path)
    is_sharing = select_sharing_requests(testbed, trace, volume)
    figures: JsonObject = {}
    for name, start_time, rate in phases:
        before = trace.select_interval(start_time - PHASE_SECONDS, start_time)
        during = trace.select_interval(start_time, start_time + PHASE_SECONDS)
        figures.setdefault(f"{name}_mb_per_second", []).append(round(rate / 1e6))
        for group, mask in ("separate", ~is_sharing), ("shared", is_sharing):
            ratios = trace.get_ratios(during & mask, before & mask)
            figures.setdefault(f"{group}_beside_{name}", []).append(ratios)
    return figures


def count_copied_bytes(testbed: Testbed) -> tuple[float, int]:
    disks = testbed.cluster.list_disks()
    return time.monotonic(), sum(disk["copied_block_count"] for disk in disks) * BLOCK_SIZE


def run_studies(testbed: Testbed, study_count: int, interval: float) -> list[float]:
    """Starts a study every `interval` seconds, and returns the seconds that each took."""
    with concurrent.futures.ThreadPoolExecutor(max(study_count, 1)) as executor:
        futures = []
        for _ in range(study_count):
            futures.append(executor.submit(testbed.read_study, testbed.select_study_volume()))
            time.sleep(interval)
    return [future.result() for future in futures]


def measure_storm(testbed: Testbed, repeats: int) -> JsonObject:
    """Alternates phases of the drain with and without studies. It leaves the disks flagged."""
    flagged_ids = select_flagged_disks(testbed.cluster, testbed.shape)
    healthy_count = testbed.shape.disk_count - len(flagged_ids)
    study_rate = STUDIES_PER_SECOND * testbed.shape.disk_count / 120
    figures: JsonObject = {"drain_alone": [], "drain_share": [], "storm_concurrent_reads": []}

    def compute_rate(start: tuple[float, int]) -> float:
        end = count_copied_bytes(testbed)
        return (end[1] - start[1]) / (end[0] - start[0]) / healthy_count / 1e6

    with testbed.start_load():
        testbed.cluster.run_json("disk", "drain", *flagged_ids)
        time.sleep(STORM_RAMP_SECONDS)
        figures["storm_read"] = [
            testbed.read_study(testbed.select_study_volume()) for _ in range(repeats)
        ]
        for _ in range(repeats):
            start = count_copied_bytes(testbed)
            time.sleep(PHASE_SECONDS / 2)
            figures["drain_alone"].append(round(compute_rate(start), 1))
            start = count_copied_bytes(testbed)
            figures["storm_concurrent_reads"] += run_studies(
                testbed, round(study_rate * PHASE_SECONDS), 1 / study_rate
            )
            share = compute_rate(start) / figures["drain_alone"][-1]
            figures["drain_share"].append(round(share, 2))
        disks = testbed.cluster.get_disks_by_id()
        if any(disks[key]["extent_count"] == 0 for key in flagged_ids):
            raise RuntimeError("the drain ended before the measurement; raise --disk-gib")
    return figures
