#!/usr/bin/env -S PYTHONPATH=.:${PYTHONPATH} /usr/bin/python3
"""Measures pgbench on ext4 on `nearline` disks, with and without flash; see
docs/reference/performance.md.

It needs root, nbdfuse, a loop device and Debian's postgresql.
"""

import argparse
import contextlib
import re
import shutil
from collections.abc import Iterator
from dataclasses import replace
from pathlib import Path

from file_system import attach_export, mount_device
from harness.bench_cluster import BenchCluster
from harness.programs import run_program
from harness.testbed import (PORT_STEP, Figures, Runs, Testbed, add_testbed_arguments,
                             make_testbed, open_empty_cluster, print_runs)

SERVER_OPTIONS = "-c listen_addresses= -c max_wal_size=96MB -c min_wal_size=32MB"


def run_postgres_program(name: str, *arguments: object) -> str:
    program = max(Path("/usr/lib/postgresql").glob(f"*/bin/{name}"))
    user_flags = "--reuid=postgres", "--regid=postgres", "--clear-groups"
    return str(run_program("setpriv", *user_flags, program, *arguments).stdout)


@contextlib.contextmanager
def start_database(cluster: BenchCluster) -> Iterator[Path]:
    """Yields the directory of the server's socket."""
    cluster.run("sim", "timing", "off")
    cluster.run("volume", "create", "database", "--size=1GiB")
    cluster.directory.chmod(0o711)
    directory = cluster.directory / "database"
    data_flag = f"--pgdata={directory / 'data'}"
    with contextlib.ExitStack() as stack:
        uri = cluster.get_uri("database")
        device = stack.enter_context(attach_export(uri, cluster.directory / "fuse"))
        run_program("mkfs.ext4", "-q", "-E", "lazy_itable_init=0,lazy_journal_init=0", device)
        stack.enter_context(mount_device(device, directory, "rw"))
        shutil.chown(directory, "postgres")
        run_postgres_program("initdb", "--data-checksums", data_flag)
        run_postgres_program("pg_ctl", "start", data_flag, f"--log={directory / 'log'}",
                             f"--options={SERVER_OPTIONS} -k {directory}")
        stack.callback(run_postgres_program, "pg_ctl", "stop", data_flag)
        stack.callback(cluster.run, "sim", "timing", "off")
        run_postgres_program("pgbench", "--initialize", "--scale=4", f"--host={directory}")
        run_postgres_program("psql", "--command=checkpoint", f"--host={directory}")
        cluster.run("sim", "timing", "on")
        yield directory


def run_pgbench(directory: Path, client_count: int, seconds: int) -> Figures:
    report = run_postgres_program("pgbench", "--skip-some-updates", f"--client={client_count}",
                                  f"--time={seconds}", f"--host={directory}")
    return {"tps": float(re.findall(r"^tps = ([\d.]+)", report, re.MULTILINE)[0])}


def run_comparison(arguments: argparse.Namespace, testbed: Testbed) -> Runs:
    variants: dict[str, tuple[Path, dict[str, str]]] = {
        "hard_disks": (testbed.binary, {}),
        "flash": (testbed.binary, {"flash_size": "256MiB"}),
    }
    if arguments.other_binary:
        variants["other"] = arguments.other_binary, {}
    with contextlib.ExitStack() as stack:
        directories = {}
        for index, (name, (binary, flags)) in enumerate(variants.items()):
            variant = replace(testbed, binary=binary.resolve(),
                              base_port=testbed.base_port + index * PORT_STEP)
            cluster = stack.enter_context(
                open_empty_cluster(variant, "tmpfs", disk_model="nearline", **flags))
            directories[name] = stack.enter_context(start_database(cluster))
        for _ in range(arguments.runs):
            for client_count in arguments.clients:
                for name, directory in directories.items():
                    figures = run_pgbench(directory, client_count, testbed.seconds)
                    yield f"{name}.clients={client_count}", figures


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--other-binary", type=Path, help="alternates with --binary, without flash")
    parser.add_argument("--clients", nargs="+", type=int, default=[1, 8], help="default: 1 8")
    parser.add_argument("--runs", type=int, default=3, help="default: %(default)s")
    add_testbed_arguments(parser)
    parser.set_defaults(seconds=10, server_mib=2048, prewrite=0)
    arguments = parser.parse_args()
    print_runs(run_comparison(arguments, make_testbed(arguments)))


if __name__ == "__main__":
    main()
