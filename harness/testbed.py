"""The cluster and the volumes that the data path benchmarks share."""

import argparse
import contextlib
import os
import shutil
import subprocess
import sys
import tempfile
from collections import defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, fields
from pathlib import Path

from harness.bench_cluster import BenchCluster
from harness.cluster import MIB, JsonObject
from harness.programs import format_flags

SERVER_COUNT = 6
# Exceeds the port range of a cluster with six servers.
PORT_STEP = 150

Figures = dict[str, float]
# The series that alternate, and for each the figures of one run.
Runs = Iterator[tuple[str, Figures]]


@dataclass(frozen=True)
class Testbed:
    binary: Path = Path("build/bin/evac")
    memory_directory: Path = Path("/dev/shm")
    disk_directory: Path = Path("/var/tmp")
    base_port: int = 7400
    seconds: int = 5
    disks_per_server: int = 2
    server_mib: int = 5120
    volume_count: int = 8
    volume_mib: int = 640
    queue_depth: int = 32
    # 0 leaves the disk files as fallocate creates them.
    prewrite: int = 1

    def get_directory(self, medium: str) -> Path:
        return self.memory_directory if medium == "tmpfs" else self.disk_directory


def add_testbed_arguments(parser: argparse.ArgumentParser) -> None:
    for field in fields(Testbed):
        value_type = Path if isinstance(field.default, Path) else int
        parser.add_argument(f"--{field.name.replace('_', '-')}", type=value_type,
                            default=field.default, help="default: %(default)s")


def make_testbed(arguments: argparse.Namespace) -> Testbed:
    return Testbed(**{field.name: getattr(arguments, field.name) for field in fields(Testbed)})


def format_figure(value: float) -> str:
    return f"{value:.0f}" if value >= 100 else f"{value:.3g}"


def print_figures(name: str, **figures: float) -> None:
    """Prints one line of the report: the name, then KEY=VALUE pairs."""
    print(name, *(f"{key}={format_figure(value)}" for key, value in figures.items()), flush=True)


def print_runs(runs: Runs) -> None:
    """Prints one line for each series, with the values of all its runs, also after a failure."""
    results: dict[str, dict[str, list[str]]] = defaultdict(lambda: defaultdict(list))
    try:
        for name, figures in runs:
            print(".", end="", file=sys.stderr, flush=True)
            for key, value in figures.items():
                results[name][key].append(format_figure(value))
    finally:
        print(file=sys.stderr)
        for name, columns in results.items():
            print(name, *(f"{key}={'/'.join(values)}" for key, values in columns.items()))


def read_cpu_seconds(pids: Iterable[int]) -> float:
    """Returns the user and system time that the processes have used."""
    rows = (Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split() for pid in pids)
    return sum(int(row[11]) + int(row[12]) for row in rows) / os.sysconf("SC_CLK_TCK")


def list_pids(cluster: BenchCluster, role: str | None = None) -> list[int]:
    processes = cluster.list_processes()
    return [process["pid"] for process in processes if role in (None, process["role"])]


def run_load(cluster: BenchCluster, testbed: Testbed, **flags: object) -> JsonObject:
    """Runs `evac bench`, which verifies every read, and returns its report."""
    defaults = {"volume_count": testbed.volume_count, "queue_depth": testbed.queue_depth,
                "duration": f"{testbed.seconds}s"}
    arguments = format_flags(**(defaults | flags))
    return dict(cluster.run_json("bench", "--quiet", "--prefilled", *arguments))


def prefill_volumes(cluster: BenchCluster, volume_count: int, volume_mib: int,
                    **flags: object) -> JsonObject:
    arguments = format_flags(volume_count=volume_count, volume_size=volume_mib * MIB, **flags)
    return dict(cluster.run_json("bench", "--quiet", "--mode=prefill", *arguments))


@contextlib.contextmanager
def open_empty_cluster(testbed: Testbed, medium: str, **flags: object) -> Iterator[BenchCluster]:
    """Starts a cluster with its disk files on `medium`, and deletes it on exit."""
    directory = Path(tempfile.mkdtemp(prefix="evac-data-path-", dir=testbed.get_directory(medium)))
    cluster = BenchCluster(testbed.binary, directory)
    defaults = {"servers": SERVER_COUNT, "disks_per_server": testbed.disks_per_server,
                "disk_size": f"{testbed.server_mib // testbed.disks_per_server}MiB",
                "base_port": testbed.base_port}
    try:
        arguments = format_flags(**(defaults | flags)) + ["--prewrite"] * testbed.prewrite
        cluster.run("cluster", "up", *arguments)
        cluster.run("settings", "set", "--rebalancing=off")
        yield cluster
    finally:
        subprocess.run(cluster.make_command("cluster", "down"), capture_output=True)
        shutil.rmtree(directory)


@contextlib.contextmanager
def open_filled_cluster(testbed: Testbed, medium: str) -> Iterator[BenchCluster]:
    with open_empty_cluster(testbed, medium) as cluster:
        prefill_volumes(cluster, testbed.volume_count, testbed.volume_mib)
        yield cluster
