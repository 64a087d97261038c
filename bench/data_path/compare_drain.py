#!/usr/bin/env -S PYTHONPATH=.:${PYTHONPATH} /usr/bin/python3
"""Drains one server of evacstore and of Ceph alternately on the disk; see
docs/reference/performance.md."""

import argparse
import json
from dataclasses import replace

from harness.bench_cluster import BenchCluster
from harness.cluster import MIB
from harness.polling import wait_until
from harness.testbed import (Figures, Runs, Testbed, add_testbed_arguments, make_testbed,
                             open_empty_cluster, prefill_volumes, print_runs)
from compare import Ceph, make_device_target, open_ceph
from drain import LOAD_RATE, measure_idle_drain, measure_loaded_drain
from fio_load import FioTarget, run_fio

# fio then copies about as much as a drain does. The scrubber starts 2 s after the drain.
COPY_SECONDS = 1


def recreate_volumes(cluster: BenchCluster, testbed: Testbed) -> None:
    """Spreads the data over all servers again, as the launcher does after each drain of Ceph."""
    for volume in cluster.run_json("volume", "list"):
        cluster.run("volume", "delete", volume["name"], "--force", "--purge")
    wait_until(lambda: not any(disk["used_bytes"] for disk in cluster.list_disks()),
               "used_bytes=0 on every disk")
    prefill_volumes(cluster, testbed.volume_count, testbed.volume_mib)


def run_ceph_drains(ceph: Ceph) -> Runs:
    for line in ceph.run("bench", "drain", FIXED_IOPS=LOAD_RATE, RUN_COUNT=1).splitlines():
        result = json.loads(line)
        yield f"drain.ceph.{result['max_backfills']}", {
            "mb_s": result["moved_mb_per_second"], "p99_before": result["before"]["p99_us"] / 1000,
            "p99": result["during"]["p99_us"] / 1000}


def measure_copy_rates(device: FioTarget, testbed: Testbed) -> Figures:
    """Returns MB/s. A copy reads and writes each byte, so two requests of 1 MiB copy 1 MiB."""
    # A request in huge pages takes one descriptor of the device's queue instead of up to 256.
    huge_pages = replace(device, environment={"GLIBC_TUNABLES": "glibc.malloc.hugetlb=1"})
    rates = {}
    for name, target, job_count, queue_depth in (("device", device, testbed.volume_count, 2),
                                                 ("tuned_device", huge_pages, 1, 64)):
        copy = run_fio(target, ["--rw=randrw", "--bs=1M"], job_count, queue_depth, COPY_SECONDS)
        rates[name] = copy["ops"] * MIB / 2e6
    return rates


def compare_idle_drain(cluster: BenchCluster, device: FioTarget, testbed: Testbed) -> Figures:
    """Compares the drain with the faster of fio's runs just before and just after it."""
    rates_before = measure_copy_rates(device, testbed)
    figures = measure_idle_drain(cluster)
    for name, rate_after in measure_copy_rates(device, testbed).items():
        limit = max(rates_before[name], rate_after)
        figures |= {f"{name}_mb_s": limit, f"{name}_percent": 100 * figures["mb_s"] / limit}
    return figures


def run_drains(arguments: argparse.Namespace, testbed: Testbed) -> Runs:
    with (open_ceph(testbed, "disk") as ceph,
          open_empty_cluster(testbed, "disk") as cluster):
        device = make_device_target(cluster.directory / "device", testbed.volume_count)
        for _ in range(arguments.runs):
            yield from run_ceph_drains(ceph)
            for ratio in arguments.ratios:
                recreate_volumes(cluster, testbed)
                yield f"drain.evac.{ratio:g}", measure_loaded_drain(cluster, testbed, ratio)
            recreate_volumes(cluster, testbed)
            yield "idle_drain", compare_idle_drain(cluster, device, testbed)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--runs", type=int, default=3, help="default: %(default)s")
    parser.add_argument("--ratios", type=float, nargs="+", default=[4, 12, 1000],
                        help="latency ratios of evacstore (default: %(default)s)")
    add_testbed_arguments(parser)
    arguments = parser.parse_args()
    print_runs(run_drains(arguments, make_testbed(arguments)))


if __name__ == "__main__":
    main()
