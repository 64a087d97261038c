#!/usr/bin/env -S PYTHONPATH=.:${PYTHONPATH} /usr/bin/python3
"""Measures the longest client stall for each kind of fault; see docs/reference/promises.md."""

import argparse
import contextlib
import json
import os
import signal
import subprocess
import sys
import time
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

from harness.bench_cluster import BenchCluster
from harness.cluster import JsonObject
from harness.polling import wait_until
from harness.programs import format_flags
from harness.testbed import Testbed, open_filled_cluster

WARMUP_SECONDS = 1
# Above every bound, so that the return of the processes cannot end a stall within its bound.
OUTAGE_SECONDS = 3.5
RETURN_SECONDS = 1.5
READ_BOUND_MS = 100


class Fault(NamedTuple):
    signal_number: signal.Signals | None
    includes_leaders: bool
    write_bound_ms: int


FAULTS = {
    "none": Fault(None, False, 150),
    "killed_server": Fault(signal.SIGKILL, False, 150),
    "silent_server": Fault(signal.SIGSTOP, False, 250),
    "killed_leader_machine": Fault(signal.SIGKILL, True, 3000),
    "silent_leader_machine": Fault(signal.SIGSTOP, True, 3000),
}


def list_etcd_leaders(cluster: BenchCluster) -> list[str]:
    """Returns an empty list unless every member answers and votes."""
    leader_names = []
    credentials = cluster.directory / "cluster/certificates/controller-0/etcd"
    environment = os.environ | {
        "ETCDCTL_API": "3",
        "ETCDCTL_CACERT": str(credentials / "ca-cert.pem"),
        "ETCDCTL_CERT": str(credentials / "client-cert.pem"),
        "ETCDCTL_KEY": str(credentials / "client-key.pem"),
    }
    for name, process in cluster.get_processes_by_name().items():
        if process["role"] != "etcd":
            continue
        result = subprocess.run(
            ["etcdctl", f"--endpoints=https://{process['address']}", "endpoint", "status",
             "-w", "json"], capture_output=True, env=environment,
        )
        status = json.loads(result.stdout)[0]["Status"] if result.returncode == 0 else {}
        if not status.get("leader"):
            return []
        if status["leader"] == status["header"]["member_id"]:
            leader_names.append(name)
    return leader_names


@contextlib.contextmanager
def inject_fault(cluster: BenchCluster, fault: Fault, names: list[str]) -> Iterator[None]:
    """Signals the processes `names`, and returns them to service on exit."""
    if fault.signal_number is None:
        yield
        return
    processes = cluster.get_processes_by_name()
    for name in names:
        os.kill(processes[name]["pid"], fault.signal_number)
    yield
    for name in names:
        if fault.signal_number == signal.SIGSTOP:
            os.kill(processes[name]["pid"], signal.SIGCONT)
        else:
            cluster.run("cluster", "start", name)


def measure_fault(cluster: BenchCluster, fault: Fault, load_flags: list[str]) -> JsonObject:
    """Fails the fullest server while a disk of another drains; returns the load's report."""
    disks = sorted(cluster.list_disks(), key=lambda disk: -int(disk["used_bytes"]))
    names = [disks[0]["server"]]
    drained_id = next(disk["id"] for disk in disks if disk["server"] != names[0])
    if fault.includes_leaders:
        wait_until(lambda: list_etcd_leaders(cluster), "three voting etcd members")
        (etcd_leader,) = list_etcd_leaders(cluster)
        names += [etcd_leader, cluster.get_status()["leader"]]
    command = cluster.make_command("bench", "--quiet", "--json", "--duration=10m", *load_flags)
    with subprocess.Popen(command, stdout=subprocess.PIPE) as load:
        try:
            time.sleep(WARMUP_SECONDS)
            cluster.run("disk", "drain", drained_id)
            with inject_fault(cluster, fault, names):
                time.sleep(OUTAGE_SECONDS)
            time.sleep(RETURN_SECONDS)
        finally:
            load.send_signal(signal.SIGINT)
            output = load.communicate()[0]
    report = dict(json.loads(output))
    if not report["success"]:
        raise RuntimeError(f"the load failed with {names=}: messages={report['messages']}")
    cluster.run("disk", "undrain", drained_id)
    cluster.wait_until_replicated()
    return report


def summarize_reports(fault: Fault, reports: list[JsonObject]) -> JsonObject:
    read_ms = [round(report["reads"]["max_ms"], 1) for report in reports]
    write_ms = [round(report["writes"]["max_ms"], 1) for report in reports]
    return {
        "read_ms": read_ms, "read_bound_ms": READ_BOUND_MS,
        "write_ms": write_ms, "write_bound_ms": fault.write_bound_ms,
        "within_bounds": max(read_ms) <= READ_BOUND_MS and max(write_ms) <= fault.write_bound_ms,
    }


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add = parser.add_argument
    add("--binary", type=Path, default=Testbed.binary, help="binary under test")
    add("--directory", type=Path, default=Testbed.memory_directory, help="needs 3 GiB")
    add("--base-port", type=int, default=Testbed.base_port, help="first of 500 ports")
    add("--runs", type=int, default=3, help="of each fault")
    add("--rate", type=int, default=2000, help="open-loop requests a second")
    add("--via", choices=["library", "nbd"], default="library", help="client interface")
    add("--faults", nargs="+", choices=FAULTS, default=list(FAULTS), help="faults to inject")
    arguments = parser.parse_args()
    if arguments.runs < 1:
        parser.error(f"--runs={arguments.runs} must be positive")
    return arguments


def main() -> None:
    arguments = parse_arguments()
    testbed = Testbed(binary=arguments.binary, memory_directory=arguments.directory,
                      base_port=arguments.base_port, server_mib=384, volume_count=2, volume_mib=128)
    load_flags = ["--prefilled", *format_flags(volume_count=testbed.volume_count,
                                               rate=arguments.rate, via=arguments.via)]
    reports: dict[str, list[JsonObject]] = {name: [] for name in arguments.faults}
    with open_filled_cluster(testbed, "tmpfs") as cluster:
        for run_index in range(arguments.runs):
            for name, fault_reports in reports.items():
                print(f"{run_index=} fault={name}", file=sys.stderr, flush=True)
                fault_reports.append(measure_fault(cluster, FAULTS[name], load_flags))
        cluster.run("fsck")
    faults = {name: summarize_reports(FAULTS[name], runs) for name, runs in reports.items()}
    print(json.dumps({"format": "evac-failover-report-1", "rate": arguments.rate,
                      "via": arguments.via, "faults": faults}))


if __name__ == "__main__":
    main()
