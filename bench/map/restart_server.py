#!/usr/bin/env -S PYTHONPATH=.:${PYTHONPATH} /usr/bin/python3
"""Restarts a real storage server whose disks hold the entries of 20 TB each; see
docs/operations/sizing.md."""

import argparse
import json
import os
import signal
import tempfile
import time
from pathlib import Path

from harness.cluster import Cluster, JsonObject
from service import measure_wait, read_cpu_seconds, read_peak_memory_mib

EXTENTS_PER_VOLUME = 25000


def count_offline_events(cluster: Cluster) -> int:
    paths = [path for path in cluster.path.rglob("*.log") if "controller" in str(path)]
    return sum(path.read_text().count("kind=offline") for path in paths)


def is_verified(cluster: Cluster) -> bool:
    result = cluster.run("status", "--json", expected_status=None)
    return bool(result.stdout) and json.loads(result.stdout).get("extents_degraded") == 0


def measure_restart(cluster: Cluster, disk_count: int) -> JsonObject:
    name = cluster.list_process_names("storage")[0]
    offline_count = count_offline_events(cluster)
    os.kill(cluster.get_process(name)["pid"], signal.SIGKILL)
    measure_wait(lambda: count_offline_events(cluster) >= offline_count + disk_count)
    offline_count = count_offline_events(cluster)
    start_time = time.monotonic()
    cluster.run("cluster", "up")
    measure_wait(lambda: is_verified(cluster), timeout=300)
    pid = cluster.get_process(name)["pid"]
    return {
        "verified_seconds": round(time.monotonic() - start_time, 1),
        "false_offline_events": count_offline_events(cluster) - offline_count,
        "cpu_seconds": read_cpu_seconds(pid, is_main_thread_only=False),
        "peak_mib": read_peak_memory_mib(pid),
        "load": round(os.getloadavg()[0]),
    }


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=Path("build/bin/evac"))
    parser.add_argument("--disk-count", type=int, default=20, help="of each of the three servers")
    parser.add_argument("--thread-count", type=int, default=4)
    parser.add_argument("--extents-per-disk", type=int, default=15000)
    parser.add_argument("--restart-count", type=int, default=3)
    return parser.parse_args()


def main() -> None:
    options = parse_options()
    with tempfile.TemporaryDirectory(prefix="evac-restart-") as directory:
        cluster = Cluster(Path(directory) / "cluster", options.binary.resolve())
        cluster.command_timeout = 600
        try:
            cluster.run_json(
                "cluster",
                "up",
                servers=3,
                disks_per_server=options.disk_count,
                threads=options.thread_count,
                disk_size="8GiB",
                compact_disks=True,
                extent_size="1GiB",
            )
            cluster.run_json("settings", "set", rebalancing="off")
            extent_count = options.extents_per_disk * options.disk_count
            for first in range(0, extent_count, EXTENTS_PER_VOLUME):
                size_gib = min(EXTENTS_PER_VOLUME, extent_count - first)
                cluster.run_json("volume", "create", f"volume-{first}", size=f"{size_gib}GiB")
            for _ in range(options.restart_count):
                measure_wait(lambda: is_verified(cluster), timeout=300)
                print(json.dumps(measure_restart(cluster, options.disk_count)), flush=True)
        finally:
            cluster.run("cluster", "down", expected_status=None)


if __name__ == "__main__":
    main()
