#!/usr/bin/env -S PYTHONPATH=.:${PYTHONPATH} /usr/bin/python3
"""Measures evacstore, Ceph and the bare device alternately with fio; see
docs/reference/performance.md."""

import argparse
import contextlib
import os
import subprocess
import tempfile
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from harness.bench_cluster import BenchCluster
from harness.testbed import (SERVER_COUNT, Runs, Testbed, add_testbed_arguments, list_pids,
                             make_testbed, open_filled_cluster, print_runs, run_load)
from fio_load import MIX, READ, WRITE, FioTarget, run_fio

DEVICE_FILE_SIZE = "4G"

CEPH_LAUNCHER = Path(__file__).resolve().with_name("ceph.sh")


@dataclass(frozen=True)
class Ceph:
    directory: Path

    def run(self, command: str, *arguments: str, **environment: object) -> str:
        variables = {name: str(value) for name, value in environment.items()}
        return subprocess.run([CEPH_LAUNCHER, command, self.directory, *arguments], check=True,
                              env=os.environ | variables, capture_output=True, text=True).stdout

    def make_target(self, volume_count: int) -> FioTarget:
        pids = [int(path.read_text().strip("\0\n")) for path in self.directory.glob("run/*.pid")]
        # Upstream builds of Ceph link tcmalloc, and Debian's does not.
        environment = {"CEPH_CONF": str(self.directory / "ceph.conf"),
                       "LD_PRELOAD": "libtcmalloc_minimal.so.4",
                       "TCMALLOC_MAX_TOTAL_THREAD_CACHE_BYTES": str(128 << 20)}
        return FioTarget(["--ioengine=rbd", "--pool=rbd"],
                         [f"--rbdname=image{index}" for index in range(volume_count)],
                         pids, environment)


@contextlib.contextmanager
def open_ceph(testbed: Testbed, medium: str) -> Iterator[Ceph]:
    with tempfile.TemporaryDirectory(dir=testbed.get_directory(medium)) as directory:
        ceph = Ceph(Path(directory).resolve())
        try:
            ceph.run("up", str(SERVER_COUNT), f"{testbed.server_mib}M",
                     IMAGE_COUNT=testbed.volume_count, IMAGE_SIZE=f"{testbed.volume_mib}M")
            yield ceph
        finally:
            ceph.run("down")


def make_evac_target(cluster: BenchCluster, testbed: Testbed) -> FioTarget:
    engine = testbed.binary.resolve().parent.parent / "lib/libevac_fio.so"
    return FioTarget([f"--ioengine={engine}", f"--cluster={cluster.directory / 'cluster'}"],
                     [f"--filename=bench-{index}" for index in range(testbed.volume_count)],
                     list_pids(cluster))


def make_device_target(path: Path, job_count: int) -> FioTarget:
    subprocess.run(["fio", "--name=fill", f"--filename={path}", f"--size={DEVICE_FILE_SIZE}",
                    "--rw=write", "--bs=4M", "--direct=1", "--end_fsync=1"], check=True,
                   stdout=subprocess.DEVNULL)
    return FioTarget(["--ioengine=io_uring", "--direct=1", "--sync=dsync"],
                     [f"--filename={path}"] * job_count)


def run_verified_mix(cluster: BenchCluster, testbed: Testbed) -> Runs:
    for via in ("library", "nbd"):
        report = run_load(cluster, testbed, via=via)
        yield f"verified.{via}", {"ops": report["operations_per_second"],
                                  "cpu_us": report["cpu_us_per_operation"]["total"]}


def run_workloads(targets: dict[str, FioTarget], testbed: Testbed) -> Runs:
    for workload, options in (("mix", MIX), ("read", READ), ("write", WRITE)):
        for name, target in targets.items():
            figures = run_fio(target, options, testbed.volume_count, testbed.queue_depth,
                              testbed.seconds)
            yield f"{workload}.{name}", {key: figures[key] for key in ("ops", "cpu_us")}
    for workload, options in (("read1", READ), ("write1", WRITE)):
        for name, target in targets.items():
            figures = run_fio(target, options, 1, 1, max(testbed.seconds // 2, 1))
            yield f"{workload}.{name}", {"p50_us": figures["p50_us"]}


def run_comparison(arguments: argparse.Namespace, testbed: Testbed) -> Runs:
    medium = arguments.medium
    with (open_ceph(testbed, medium) as ceph,
          open_filled_cluster(testbed, medium) as cluster):
        targets = {"ceph": ceph.make_target(testbed.volume_count),
                   "evac": make_evac_target(cluster, testbed)}
        if medium == "disk":
            targets["device"] = make_device_target(cluster.directory / "device",
                                                   testbed.volume_count)
        # These come first, because fio's writes replace the data that they verify.
        for _ in range(arguments.runs):
            yield from run_verified_mix(cluster, testbed)
        for _ in range(arguments.runs):
            yield from run_workloads(targets, testbed)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("medium", choices=["tmpfs", "disk"])
    parser.add_argument("--runs", type=int, default=3, help="default: %(default)s")
    add_testbed_arguments(parser)
    arguments = parser.parse_args()
    print_runs(run_comparison(arguments, make_testbed(arguments)))


if __name__ == "__main__":
    main()
