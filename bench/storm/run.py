#!/usr/bin/env -S PYTHONPATH=.:${PYTHONPATH} /usr/bin/python3
"""Runs the evacuation scenarios on real processes; writes results.json and results.svg.

The exit status is 1 if a scenario misses a target. A wrong read or a failed request ends the run.
"""

import argparse
import dataclasses
import itertools
import json
import os
import platform
import shutil
import sys
from pathlib import Path

import numpy as np

from block_moves import run_block_moves
from disk_times import format_breakdown
from harness.bench_cluster import BenchCluster
from harness.cluster import GIB, MIB, JsonObject
from harness.image import Shape, prepare_image
from plot import write_plot
from scenarios import SCENARIOS, RunOptions, run_scenario

NAMES = [*SCENARIOS, "block-moves"]
THREADS_PER_SERVER = 4
FULL_EXTENT_SIZE = 128 * MIB
# On each disk with mixed sizes, for an even placement.
MINIMUM_EXTENT_COUNT = 32
REPOSITORY_ROOT = Path(__file__).resolve().parents[2]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add = parser.add_argument
    add("--scenarios", nargs="+", choices=NAMES, default=NAMES, help="drains to run")
    add("--repeats", type=int, default=1, help="runs of each scenario")
    add("--output-directory", type=Path, default=REPOSITORY_ROOT / "build/storm", help="results")
    add("--binary", type=Path, default=REPOSITORY_ROOT / "build/bin/evac", help="the program")
    add("--other-binary", type=Path, help="runs before each run of --binary; 0.4 or later")
    add("--directory", type=Path, default="/dev/shm/evac-storm", help="keeps the filled images")
    add("--disk-count", type=int, default=120, help="a multiple of --disks-per-server")
    add("--disks-per-server", type=int, default=20, help="on up to four threads")
    add("--flash-mib", type=int, default=0, help="size of each server's flash log device")
    add("--read-cache-share", type=float, default=0, help="of the data that clients address")
    add("--disk-gib", type=int, default=256, help="data on each flagged disk")
    add("--full-disk-gib", type=float, default=16, help="data on every disk for mixed sizes")
    add("--capacity-gib", type=float, help="size of those disks; by default they are 71%% full")
    add("--extent-mib", type=int, default=1024, help="extent size")
    # Scrubbing starts after a minute, and would raise a longer baseline.
    add("--baseline-seconds", type=float, default=25, help="measured time before the flags")
    add("--drain-timeout", type=float, default=3600, help="seconds after which a drain is cut off")
    add("--sample-verification", action="store_true", help="reads back one moved block in 17")
    add("--base-port", type=int, default=10800, help="first of 500 ports")
    return parser.parse_args()


def list_misses(result: JsonObject) -> list[str]:
    return [
        name
        for key, sign in (("minimums", 1), ("maximums", -1))
        for name, limit in result[key].items()
        if not np.all(sign * np.subtract(result["figures"][name], limit) >= 0)
    ]


def make_shape(arguments: argparse.Namespace, name: str) -> Shape:
    shape = Shape(
        arguments.disk_count, arguments.disk_gib, arguments.extent_mib * MIB, arguments.base_port,
        disks_per_server=arguments.disks_per_server,
        thread_count=min(arguments.disks_per_server, THREADS_PER_SERVER),
    )
    if name not in SCENARIOS or not SCENARIOS[name].has_mixed_sizes:
        return shape
    scenario = SCENARIOS[name]
    extent_size = FULL_EXTENT_SIZE
    while extent_size * MINIMUM_EXTENT_COUNT > arguments.full_disk_gib * GIB:
        extent_size //= 2
    return dataclasses.replace(
        shape, disk_gib=arguments.full_disk_gib, extent_size=extent_size, is_full=True,
        flagged_count=scenario.flagged_count, capacity_gib=arguments.capacity_gib,
        fill_model=scenario.disk_model if scenario.is_aged else "none",
    )


def run_scenarios() -> int:
    arguments = parse_arguments()
    directory = arguments.directory.resolve()
    binaries = [binary for binary in (arguments.other_binary, arguments.binary) if binary]
    options = RunOptions(
        arguments.baseline_seconds, arguments.drain_timeout, arguments.sample_verification,
        arguments.binary.resolve(), arguments.read_cache_share, arguments.flash_mib,
    )
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    results: list[JsonObject] = []
    document = {
        "format": "evac-storm-results-3",
        "arguments": sys.argv[1:],
        "machine": {"cores": os.cpu_count(), "platform": platform.platform()},
        "results": results,
    }
    for name, binary in itertools.product(arguments.scenarios * arguments.repeats, binaries):
        cluster = BenchCluster(binary.resolve(), directory / "run" / "current")
        shape = make_shape(arguments, name)
        if name in SCENARIOS:
            image_directory = prepare_image(cluster, shape, directory / "images")
            result = run_scenario(SCENARIOS[name], cluster, shape, image_directory, options)
        else:
            result = run_block_moves(cluster, shape.base_port)
        shutil.rmtree(cluster.directory)
        misses = list_misses(result) if binary == arguments.binary else []
        results.append({"scenario": name, "binary": str(binary), "misses": misses} | result)
        figures = " ".join(f"{key}={value}" for key, value in result["figures"].items())
        print(f"{name} on {binary}: {figures}\n  missed: {misses}")
        print(format_breakdown(result.get("breakdown", {})), flush=True)
        (arguments.output_directory / "results.json").write_text(json.dumps(document, indent=1))
    if plotted := [result for result in results if "series" in result]:
        write_plot(plotted, arguments.output_directory / "results.svg")
    return 1 if any(result["misses"] for result in results) else 0


if __name__ == "__main__":
    sys.exit(run_scenarios())
