#!/usr/bin/env -S PYTHONPATH=.:${PYTHONPATH} /usr/bin/python3
"""Measures the data path of one evac binary; see docs/reference/performance.md."""

import argparse
import time
from collections.abc import Callable

from harness.bench_cluster import BenchCluster
from harness.testbed import (SERVER_COUNT, Testbed, add_testbed_arguments, list_pids, make_testbed,
                             open_empty_cluster, prefill_volumes, print_figures, read_cpu_seconds,
                             run_load)
from drain import measure_idle_drain, measure_loaded_drain
from faults import measure_faults

READ: dict[str, object] = {"read_share": 1, "pattern": "uniform"}
WRITE: dict[str, object] = {"read_share": 0, "pattern": "uniform"}


def measure_throughput(name: str, cluster: BenchCluster, testbed: Testbed, **flags: object) -> None:
    report = run_load(cluster, testbed, **flags)
    print_figures(name, ops=report["operations_per_second"],
                  cpu_us=report["cpu_us_per_operation"]["total"])


def measure_mix(name: str, cluster: BenchCluster, testbed: Testbed) -> None:
    measure_throughput(name, cluster, testbed)


def measure_uniform(name: str, cluster: BenchCluster, testbed: Testbed) -> None:
    measure_throughput(f"{name}.read", cluster, testbed, **READ)
    measure_throughput(f"{name}.write", cluster, testbed, **WRITE)


def measure_depth_one(name: str, cluster: BenchCluster, testbed: Testbed) -> None:
    reads = run_load(cluster, testbed, volume_count=1, queue_depth=1, **READ)["reads"]
    writes = run_load(cluster, testbed, volume_count=1, queue_depth=1, **WRITE)["writes"]
    print_figures(name, read_us=reads["p50_ms"] * 1000, write_us=writes["p50_ms"] * 1000)


def measure_nbd(name: str, cluster: BenchCluster, testbed: Testbed) -> None:
    measure_throughput(name, cluster, testbed, via="nbd")


def measure_sizes(name: str, cluster: BenchCluster, testbed: Testbed) -> None:
    for operation, flags in (("read", READ), ("write", WRITE)):
        measure_throughput(f"{name}.4k.{operation}", cluster, testbed, request_size="4KiB", **flags)
        measure_throughput(f"{name}.4m.{operation}", cluster, testbed, request_size="4MiB",
                           queue_depth=2, **flags)
        measure_throughput(f"{name}.stream.{operation}", cluster, testbed, request_size="1MiB",
                           queue_depth=4, volume_count=1, **(flags | {"pattern": "sequential"}))
    measure_throughput(f"{name}.4k.append", cluster, testbed, request_size="4KiB", queue_depth=1,
                       **(WRITE | {"pattern": "sequential"}))


def measure_commands(name: str, cluster: BenchCluster, testbed: Testbed) -> None:
    def time_command(*arguments: str) -> float:
        start_time = time.monotonic()
        cluster.run(*arguments)
        return (time.monotonic() - start_time) * 1000

    print_figures(name, status_ms=time_command("status"), fsck_ms=time_command("fsck"),
                  create_ms=time_command("volume", "create", "thin", "--size=16GiB"),
                  delete_ms=time_command("volume", "delete", "thin", "--purge"))


def measure_idle(name: str, cluster: BenchCluster, testbed: Testbed) -> None:
    pids = list_pids(cluster, "storage")
    cpu_seconds = read_cpu_seconds(pids)
    time.sleep(testbed.seconds)
    share = (read_cpu_seconds(pids) - cpu_seconds) / testbed.seconds / SERVER_COUNT
    print_figures(name, server_cpu_percent=100 * share)


def measure_drain(name: str, cluster: BenchCluster, testbed: Testbed) -> None:
    print_figures(f"{name}.loaded", **measure_loaded_drain(cluster, testbed, ratio=1000))
    print_figures(f"{name}.idle", **measure_idle_drain(cluster))


SUITES: dict[str, Callable[[str, BenchCluster, Testbed], None]] = {
    "mix": measure_mix, "uniform": measure_uniform, "depth1": measure_depth_one,
    "nbd": measure_nbd, "sizes": measure_sizes, "idle": measure_idle,
    "commands": measure_commands, "drain": measure_drain, "faults": measure_faults,
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_testbed_arguments(parser)
    for medium, suites in (("tmpfs", ["mix", "uniform", "depth1", "nbd"]),
                           ("disk", ["mix", "uniform", "depth1", "drain"])):
        parser.add_argument(f"--{medium}", nargs="*", choices=SUITES, default=suites,
                            help=f"suites to run on {medium} (default: {' '.join(suites)})")
    arguments = parser.parse_args()
    testbed = make_testbed(arguments)
    for medium in ("tmpfs", "disk"):
        if not getattr(arguments, medium):
            continue
        with open_empty_cluster(testbed, medium) as cluster:
            report = prefill_volumes(cluster, testbed.volume_count, testbed.volume_mib)
            print_figures(f"{medium}.prefill", ops=report["operations_per_second"])
            for suite in getattr(arguments, medium):
                SUITES[suite](f"{medium}.{suite}", cluster, testbed)


if __name__ == "__main__":
    main()
