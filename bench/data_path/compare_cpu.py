#!/usr/bin/env -S PYTHONPATH=.:${PYTHONPATH} /usr/bin/python3
"""Measures evacstore and Ceph alternately on tmpfs, with fio verifying every read; see
docs/reference/performance.md."""

import argparse
import contextlib
import os
import subprocess
from dataclasses import replace
from pathlib import Path

from harness.bench_cluster import BenchCluster
from harness.testbed import (PORT_STEP, Runs, Testbed, add_testbed_arguments, list_pids,
                             make_testbed, open_filled_cluster, print_runs)
from compare import make_evac_target, open_ceph
from fio_load import MIX, WRITE, FioTarget, run_fio

# With `verify`, fio ends a job that only reads after one pass over the volume, and empties the
# queue of any other job after `io_size` bytes.
WORKLOADS = {"mix": MIX, "read": ["--rw=randrw", "--rwmixread=100"], "write": WRITE}
SINGLE_PASS = ["--io_size=1024G"]


def make_verified_target(target: FioTarget, testbed: Testbed, request_kib: int) -> FioTarget:
    """Fills the volumes. Writes then store new random data, and every read is checked."""
    wrapper = testbed.binary.resolve().parent.parent / "lib/libverify_fio.so"
    engine_option, *other_options = target.engine_options
    verified = replace(
        target,
        engine_options=[f"--ioengine={wrapper}", *other_options, "--verify=crc32c",
                        "--do_verify=0", "--verify_fatal=1", "--verify_state_save=0",
                        f"--verify_interval={request_kib}k"],
        environment=target.environment | {"FIO_INNER_ENGINE": engine_option.partition("=")[2]})
    jobs = (option for job in target.job_options for option in ("--name=fill", job))
    subprocess.run(["fio", "--thread", *verified.engine_options, "--rw=write",
                    f"--bs={max(request_kib, 64)}k", f"--iodepth={testbed.queue_depth}", *jobs],
                   env=os.environ | verified.environment, check=True, stdout=subprocess.DEVNULL)
    return verified


def make_nbd_target(cluster: BenchCluster, testbed: Testbed) -> FioTarget:
    uris = (cluster.get_uri(f"bench-{index}")
            for index in range(testbed.volume_count))
    return FioTarget(["--ioengine=nbd"], [f"--uri={uri}" for uri in uris], list_pids(cluster))


def run_comparison(arguments: argparse.Namespace, testbed: Testbed) -> Runs:
    variants = [("tcp", testbed.binary)]
    if arguments.baseline_binary:
        variants.append(("baseline", arguments.baseline_binary))
    with contextlib.ExitStack() as stack:
        ceph = stack.enter_context(open_ceph(testbed, "tmpfs"))
        targets = {"ceph": ceph.make_target(testbed.volume_count)}
        for index, (name, binary) in enumerate(variants):
            variant = replace(testbed, binary=binary,
                              base_port=testbed.base_port + index * PORT_STEP)
            cluster = stack.enter_context(open_filled_cluster(variant, "tmpfs"))
            targets[name] = make_evac_target(cluster, variant)
            targets[f"{name}.nbd"] = make_nbd_target(cluster, variant)
        targets = {name: make_verified_target(target, testbed, arguments.request_kib)
                   for name, target in targets.items()}
        for _ in range(arguments.runs):
            for workload in arguments.workloads:
                options = [*WORKLOADS[workload], *SINGLE_PASS, f"--bs={arguments.request_kib}k"]
                for name, target in targets.items():
                    figures = run_fio(target, options, testbed.volume_count, testbed.queue_depth,
                                      testbed.seconds)
                    yield f"{workload}.{name}", {key: figures[key] for key in ("ops", "cpu_us")}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--baseline-binary", type=Path,
                        help="evac of another build that has the fio engine, to measure as well")
    parser.add_argument("--workloads", nargs="+", choices=WORKLOADS, default=["mix"])
    parser.add_argument("--request-kib", type=int, default=64, help="default: %(default)s")
    parser.add_argument("--runs", type=int, default=3, help="default: %(default)s")
    add_testbed_arguments(parser)
    arguments = parser.parse_args()
    print_runs(run_comparison(arguments, make_testbed(arguments)))


if __name__ == "__main__":
    main()
