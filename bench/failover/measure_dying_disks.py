#!/usr/bin/env -S PYTHONPATH=.:${PYTHONPATH} /usr/bin/python3
"""Compares a storm whose flagged disks hang, pause and crawl with one whose disks behave.

Prints one JSON line for each storm; see docs/design/failure-detection.md.
"""

import argparse
import json
import shutil
import time
from pathlib import Path

import numpy as np

from harness.bench_cluster import BenchCluster
from harness.cluster import MIB, JsonObject
from harness.image import Shape, list_extents, prepare_image, restore_image, select_flagged_disks
from harness.polling import wait_until
from harness.request_trace import Mask, RequestTrace

OPERATIONS_PER_DISK = 27.5
FLAGGED_COUNT = 6
WARMUP_SECONDS = 5
ONSET_SECONDS = 2
# In the last one, the two hung disks share an extent.
STORMS = ["healthy", "dying", "two_hung"]


def count_copies(volumes: list[list[JsonObject]], disk_ids: set[str]) -> list[list[int]]:
    """Returns, for each extent of each volume, how many of `disk_ids` have a copy."""
    return [[len(disk_ids & set(extent["disks"])) for extent in extents] for extents in volumes]


def select_hung_pair(volumes: list[list[JsonObject]], flagged_ids: list[str]) -> set[str]:
    """Returns two flagged disks that share an extent. If none do, replaces one of `flagged_ids`."""
    members = max((extent["disks"] for extents in volumes for extent in extents),
                  key=lambda disks: (len(set(disks) & set(flagged_ids)), flagged_ids[0] in disks))
    first_id, second_id, _ = sorted(members, key=lambda disk_id: disk_id not in flagged_ids)
    if second_id not in flagged_ids:
        flagged_ids[-1] = second_id
    return {first_id, second_id}


def inject_faults(cluster: BenchCluster, hung_ids: set[str], other_ids: list[str]) -> None:
    cluster.run_json("sim", "hang", *hung_ids)
    cluster.run_json("sim", "hang", *other_ids[::2], "--for=7s", every="20s")
    cluster.run_json("sim", "slow", *other_ids[1::2], latency="500ms")


def measure_storm(cluster: BenchCluster, shape: Shape, storm: str, seconds: float) -> JsonObject:
    """Pairs are for reads and writes."""
    trace_path = cluster.directory / "trace.csv"
    volume_flags = {"volume_count": shape.get_volume_count(), "prefilled": True,
                    "state": cluster.directory / "state.json",
                    "ranges": cluster.directory / "working-set.json"}
    load_flags = volume_flags | {"via": "nbd", "zipf_exponent": 0.8, "threads": 2}
    rate = OPERATIONS_PER_DISK * shape.disk_count
    flagged_ids = select_flagged_disks(cluster, shape)
    volumes = list_extents(cluster, shape)
    hung_ids = select_hung_pair(volumes, flagged_ids) if storm == "two_hung" else {*flagged_ids[:2]}

    def is_drained() -> bool:
        time.sleep(0.5)
        disks = cluster.get_disks_by_id()
        return all(disks[disk_id]["extent_count"] == 0 for disk_id in flagged_ids)

    # After a restart, the first write to each extent needs a journal commit.
    cluster.run_json("bench", rate=rate, read_share=0, duration="5s", quiet=True, **load_flags)
    cluster.run_json("sim", "timing", "on")
    with cluster.start_load(rate=rate, trace=trace_path, **load_flags):
        time.sleep(WARMUP_SECONDS)
        start_time = time.time()
        cluster.run_json("disk", "drain", *flagged_ids)
        if storm != "healthy":
            inject_faults(cluster, hung_ids, [key for key in flagged_ids if key not in hung_ids])
        onset_time = time.time()
        wait_until(is_drained, "the drain", 600)
        drain_seconds = time.time() - start_time
        time.sleep(max(seconds - drain_seconds, 0))
    members = [[[" ".join(extent["disks"]) for extent in extents] for extents in state]
               for state in (volumes, list_extents(cluster, shape))]
    cluster.run_json("sim", "timing", "off")
    cluster.run_json("bench", mode="verify", quiet=True, **volume_flags)

    trace = RequestTrace(trace_path)
    flagged_counts = np.array(count_copies(volumes, set(flagged_ids)))
    hung_counts = np.array(count_copies(volumes, hung_ids))

    def get_longest_ms(is_selected_extent: Mask) -> list[float]:
        mask = is_selected_extent[trace.volume_indices, shape.get_extent_indices(trace.offsets)]
        return trace.get_percentiles(mask & (trace.times >= start_time), 100)

    window = trace.select_interval(onset_time + ONSET_SECONDS, start_time + seconds)
    return {
        "storm": storm,
        "drain_seconds": round(drain_seconds),
        "p99_ms": trace.get_percentiles(window, 99),
        "write_p99_ms_by_second": [
            np.round(trace.get_percentiles(trace.select_interval(second, second + 1), 99)[1])
            for second in np.arange(start_time, start_time + seconds)
        ],
        "longest_ms_by_flagged_copies": [get_longest_ms(flagged_counts == count)
                                         for count in range(3)],
        "longest_ms_with_two_hung_copies": get_longest_ms(hung_counts == 2),
        "false_alarms": int(np.sum((np.array(members[0]) != members[1]) & (flagged_counts == 0))),
    }


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add = parser.add_argument
    add("--binary", type=Path, default=Path("build/bin/evac"), help="binary under test")
    add("--directory", type=Path, default=Path("/dev/shm/evac-dying-disks"),
        help="keeps the filled cluster for the next run")
    add("--base-port", type=int, default=7400, help="first of 500 ports")
    add("--disk-count", type=int, default=180, help="a multiple of 30")
    add("--disk-gib", type=int, default=8, help="data on each flagged disk")
    add("--extent-mib", type=int, default=1024, help="extent size")
    add("--seconds", type=float, default=30, help="end of the window of p99")
    add("--runs", type=int, default=3, help="of each storm")
    add("--storms", nargs="+", choices=STORMS, default=STORMS, help="storms to run")
    arguments = parser.parse_args()
    shape = Shape(
        arguments.disk_count, arguments.disk_gib, arguments.extent_mib * MIB, arguments.base_port,
        FLAGGED_COUNT,
    )
    cluster = BenchCluster(arguments.binary, arguments.directory / "running")
    image_directory = prepare_image(cluster, shape, arguments.directory)
    for storm in arguments.storms * arguments.runs:
        restore_image(cluster, image_directory, "hdd")
        with cluster.start_processes():
            figures = measure_storm(cluster, shape, storm, arguments.seconds)
        shutil.rmtree(cluster.directory)
        print(json.dumps(figures), flush=True)


if __name__ == "__main__":
    main()
