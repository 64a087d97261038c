#!/usr/bin/env -S PYTHONPATH=.:${PYTHONPATH} /usr/bin/python3
"""Measures the longest client stall under partial network faults, and after a power loss.

Needs root, nft and tc, and runs in a network namespace of its own. Prints one JSON line for each
fault; see docs/design/failure-detection.md.
"""

import argparse
import contextlib
import json
import os
import signal
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime
from pathlib import Path

from harness.bench_cluster import BenchCluster
from harness.cluster import MIB, JsonObject
from harness.isolated_cluster import enter_network_namespace
from harness.polling import wait_until
from harness.request_trace import RequestTrace

SERVER_COUNT = 9
DISKS_PER_SERVER = 5
RACK_COUNT = 3
VOLUME_COUNT = 6
EXTENT_MIB = 4
OPERATIONS_PER_DISK = 27.5
WARMUP_SECONDS = 2
FAULT_SECONDS = 6
# The firewall recognizes the sockets of the load generator by this group.
CLIENT_GROUP_ID = 1
SERVERS = [f"storage-{index}" for index in range(SERVER_COUNT)]

# Injects a fault, and returns the seconds for which it made all service impossible, if any.
Fault = Callable[[BenchCluster], float | None]


def run_program(command: str) -> None:
    subprocess.run(command.split(), check=True)


def get_port(cluster: BenchCluster, name: str) -> str:
    return str(cluster.get_process(name)["address"].rpartition(":")[2])


def send_signal(cluster: BenchCluster, names: list[str], signal_number: signal.Signals) -> None:
    for name, process in cluster.get_processes_by_name().items():
        if name in names and process["pid"] is not None:
            os.kill(process["pid"], signal_number)


def drop_packets(match: str) -> None:
    run_program(f"nft add rule ip faults output {match} meta mark set 1")


def cut_controller_and_kill_server(cluster: BenchCluster, offset_from_leader: int) -> None:
    index = (int(cluster.run_json("status")["leader"][-1]) + offset_from_leader) % 3
    port = get_port(cluster, f"controller-{index}")
    drop_packets(f"tcp dport {port} meta skgid != {CLIENT_GROUP_ID}")
    time.sleep(1)
    send_signal(cluster, SERVERS[:1], signal.SIGKILL)


def cut_rack_from_clients(cluster: BenchCluster) -> None:
    for name in SERVERS[::RACK_COUNT]:
        drop_packets(f"tcp dport {get_port(cluster, name)} meta skgid {CLIENT_GROUP_ID}")


def lose_packets(cluster: BenchCluster) -> None:
    for direction in ("sport", "dport"):
        drop_packets(f"tcp {direction} {get_port(cluster, SERVERS[0])} numgen random mod 100 < 30")


def slow_link(cluster: BenchCluster) -> None:
    """Leaves a server about 45% of the rate that its clients need."""
    for index, direction in enumerate(("sport", "dport"), 1):
        run_program(f"tc class add dev lo parent 1: classid 1:{index} htb rate 24mbit quantum 9000")
        run_program(f"tc qdisc add dev lo parent 1:{index} bfifo limit 150k")
        run_program(f"tc filter add dev lo parent 1: protocol ip u32 match ip {direction} "
                    f"{get_port(cluster, SERVERS[0])} 0xffff flowid 1:{index}")


def start_in_parallel(cluster: BenchCluster, names: list[str]) -> None:
    with ThreadPoolExecutor(SERVER_COUNT) as pool:
        list(pool.map(lambda name: cluster.run("cluster", "start", name), names))


def restart_all_servers(cluster: BenchCluster) -> float:
    """The outage ends when the first disk of the later servers has opened."""
    start_time = time.time()
    send_signal(cluster, SERVERS, signal.SIGKILL)
    time.sleep(1)
    start_in_parallel(cluster, SERVERS[:RACK_COUNT])
    time.sleep(5)
    start_in_parallel(cluster, SERVERS[RACK_COUNT:])

    def list_opening_times() -> list[float]:
        directory = cluster.directory / "cluster"
        logs = (directory / name / "process.log" for name in SERVERS[RACK_COUNT:])
        lines = (line for path in logs for line in path.read_text().splitlines())
        times = (datetime.fromisoformat(line.split()[0]).timestamp()
                 for line in lines if "serving disk" in line)
        return [value for value in times if value > start_time]

    wait_until(list_opening_times)
    return min(list_opening_times()) - start_time


FAULTS: dict[str, Fault] = {
    "none": lambda cluster: None,
    "silent_server": lambda cluster: send_signal(cluster, SERVERS[:1], signal.SIGSTOP),
    "cut_follower": lambda cluster: cut_controller_and_kill_server(cluster, 1),
    "cut_leader": lambda cluster: cut_controller_and_kill_server(cluster, 0),
    "slow_link": slow_link,
    "packet_loss": lose_packets,
    "cut_rack": cut_rack_from_clients,
    "power_loss": restart_all_servers,
}


@contextlib.contextmanager
def open_filled_cluster(binary: Path, parent_directory: Path) -> Iterator[BenchCluster]:
    """Each cluster has a new network namespace, and thus no fault of an earlier one."""
    enter_network_namespace()
    run_program("ip link set lo mtu 9000")
    run_program("tc qdisc add dev lo root handle 1: htb")
    # A drop at the output hook would report an error to the sender.
    run_program("nft add table ip faults ; "
                "add chain ip faults output { type filter hook output priority 0 ; } ; "
                "add chain ip faults input { type filter hook input priority 0 ; } ; "
                "add rule ip faults input meta mark 1 drop")
    with tempfile.TemporaryDirectory(prefix="evac-faults-", dir=parent_directory) as directory:
        cluster = BenchCluster(binary, Path(directory))
        with cluster.start_processes(
            servers=SERVER_COUNT, disks_per_server=DISKS_PER_SERVER, threads=1, racks=RACK_COUNT,
            disk_model="hdd", compact_disks=True, disk_size="1GiB", extent_size=f"{EXTENT_MIB}MiB",
            grace_period="10m",
        ):
            cluster.run_json("settings", "set", rebalancing="off")
            cluster.run_json("sim", "timing", "off")
            for index in range(VOLUME_COUNT):
                # find_last_extent_ms derives extents from offsets.
                name = f"bench-{index}"
                cluster.run_json("volume", "create", name, size="128MiB", stripe_width=1)
            cluster.run_json("bench", mode="prefill", volume_count=VOLUME_COUNT, quiet=True)
            cluster.run_json("sim", "timing", "on")
            yield cluster


def find_last_extent_ms(trace: RequestTrace, restart_time: float) -> int:
    """Returns the time until every extent with a waiting read has completed one."""
    end_ms = (trace.times - restart_time) * 1000 + trace.latencies_ms
    mask = trace.is_read & (trace.times < restart_time) & (end_ms > 0)
    extents = zip(trace.volume_indices[mask], trace.offsets[mask] // (EXTENT_MIB * MIB))
    first_ms = {extent: value for value, extent in sorted(zip(end_ms[mask], extents), reverse=True)}
    return int(max(first_ms.values()))


def measure_fault(cluster: BenchCluster, fault: Fault) -> JsonObject:
    trace_path = cluster.directory / "trace.csv"
    with contextlib.ExitStack() as stack:
        os.setgid(CLIENT_GROUP_ID)
        stack.enter_context(cluster.start_load(
            rate=OPERATIONS_PER_DISK * SERVER_COUNT * DISKS_PER_SERVER, pattern="uniform",
            volume_count=VOLUME_COUNT, threads=2, prefilled=True, trace=trace_path,
        ))
        os.setgid(0)
        time.sleep(WARMUP_SECONDS)
        start_time = time.time()
        outage_ms = 1000 * (fault(cluster) or 0)
        time.sleep(FAULT_SECONDS)
    cutover_count = cluster.run_json("status")["cutovers_total"]
    send_signal(cluster, SERVERS, signal.SIGCONT)
    trace = RequestTrace(trace_path)
    read_ms, write_ms = trace.get_percentiles(trace.times >= start_time, 100)
    figures = {"read_ms": round(read_ms - outage_ms), "write_ms": round(write_ms - outage_ms),
               "cutovers": cutover_count}
    if outage_ms > 0:
        figures["last_extent_ms"] = find_last_extent_ms(trace, start_time + outage_ms / 1000)
    return figures


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add = parser.add_argument
    add("--binary", type=Path, default=Path("build/bin/evac"), help="binary under test")
    add("--directory", type=Path, default=Path("/dev/shm"), help="needs 1 GiB")
    add("--runs", type=int, default=3, help="of each fault")
    add("--faults", nargs="+", choices=FAULTS, default=list(FAULTS), help="faults to inject")
    arguments = parser.parse_args()
    for name in arguments.faults * arguments.runs:
        with open_filled_cluster(arguments.binary, arguments.directory) as cluster:
            print(json.dumps({"fault": name} | measure_fault(cluster, FAULTS[name])), flush=True)


if __name__ == "__main__":
    main()
