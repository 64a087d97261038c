#!/usr/bin/env -S PYTHONPATH=.:${PYTHONPATH} /usr/bin/python3
"""Measures evacstore and its bare disk in alternating pairs of runs; see
docs/reference/performance.md."""

import argparse

from compare import make_device_target, make_evac_target
from fio_load import READ, WRITE, FioTarget, run_fio
from harness.testbed import (Runs, Testbed, add_testbed_arguments, make_testbed,
                             open_filled_cluster, print_runs)

REPLICA_COUNT = 3
# Submits one write for each replica and waits for all of them.
REPLICA_BATCH = [f"--iodepth_batch_submit={REPLICA_COUNT}",
                 f"--iodepth_batch_complete_min={REPLICA_COUNT}"]


def run_throughput_pairs(evac: FioTarget, device: FioTarget, testbed: Testbed) -> Runs:
    for name, options, copy_count in (("read", READ, 1), ("write", WRITE, REPLICA_COUNT)):
        rate, device_rate = (
            run_fio(target, options, testbed.volume_count, testbed.queue_depth,
                    testbed.seconds)["ops"] for target in (evac, device))
        yield name, {"ops": rate, "device_ops": device_rate,
                     "percent": 100 * copy_count * rate / device_rate}


def run_latency_pairs(evac: FioTarget, device: FioTarget) -> Runs:
    for name, options in (("read1", READ), ("write1", WRITE)):
        figures = run_fio(evac, options, 1, 1, 1)
        device_us = run_fio(device, options, 1, 1, 1)["p50_us"]
        yield name, {"us": figures["p50_us"], "device_us": device_us,
                     "ratio": figures["p50_us"] / device_us, "cpu_us": figures["cpu_us"]}
    floor = run_fio(device, WRITE + REPLICA_BATCH, 1, REPLICA_COUNT, 1)
    yield "write1", {"three_device_writes_us": floor["p50_us"]}


def run_pairs(testbed: Testbed, run_count: int) -> Runs:
    with open_filled_cluster(testbed, "disk") as cluster:
        evac = make_evac_target(cluster, testbed)
        device = make_device_target(cluster.directory / "device", testbed.volume_count)
        for _ in range(run_count):
            yield from run_latency_pairs(evac, device)
            yield from run_throughput_pairs(evac, device, testbed)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--runs", type=int, default=5, help="default: %(default)s")
    add_testbed_arguments(parser)
    arguments = parser.parse_args()
    print_runs(run_pairs(make_testbed(arguments), arguments.runs))


if __name__ == "__main__":
    main()
