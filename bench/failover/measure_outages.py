#!/usr/bin/env -S PYTHONPATH=.:${PYTHONPATH} /usr/bin/python3
"""Prints the longest request of each outage in a storm, through NBD and the library.

Needs root and nft; see docs/design/overload.md. The exit status is 1 if an event misses a target,
or if the storm ends before the outage, which a larger --disk-gib avoids. A wrong read or a failed
request ends the run.
"""

import argparse
import contextlib
import itertools
import shutil
import signal
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

import numpy as np

from harness.cluster import MIB, JsonObject
from harness.image import Shape, prepare_image, restore_image, select_flagged_disks
from harness.isolated_cluster import IsolatedCluster, enter_network_namespace
from harness.polling import wait_until
from harness.request_trace import RequestTrace
from measure_stalls import list_etcd_leaders

OPERATIONS_PER_DISK = 27.5
DISKS_PER_SERVER = 20
THREADS_PER_SERVER = 4
GATEWAY_COUNT = 2
INTERFACES = "nbd", "library"
SETTLING_SECONDS = 5
BASELINE_SECONDS = 10
RESTARTED_SERVER_COUNT = 3
# A p99 is normal if it exceeds that before the event by at most this factor, or by this time.
LATENCY_RATIO = 1.25
LATENCY_ALLOWANCE_MS = 5
WINDOW_SECONDS = 5

# Runs an outage of the given seconds, and returns when its processes run again.
Outage = Callable[[IsolatedCluster, float], None]


class Event(NamedTuple):
    outage: Outage
    load_factor: float
    longest_request_target_ms: int


def list_servers(cluster: IsolatedCluster, rack: str | None = None) -> list[str]:
    return sorted({disk["server"] for disk in cluster.list_disks() if rack in (None, disk["rack"])})


def kill_server(cluster: IsolatedCluster, seconds: float) -> None:
    cluster.signal_processes(["storage-0"], signal.SIGKILL)
    time.sleep(seconds)
    cluster.start_named_processes(["storage-0"])


def pause_server(cluster: IsolatedCluster, seconds: float) -> None:
    cluster.signal_processes(["storage-0"], signal.SIGSTOP)
    time.sleep(seconds)
    cluster.signal_processes(["storage-0"], signal.SIGCONT)


def cut_off_server(cluster: IsolatedCluster, seconds: float) -> None:
    cluster.cut_off_processes(["storage-0"])
    time.sleep(seconds)
    cluster.reconnect_processes()


def restart_servers(cluster: IsolatedCluster, seconds: float) -> None:
    """Stops each server once the previous one has caught up."""
    def has_three_copies() -> bool:
        status = cluster.get_status()
        return (status["min_copies"], status["extents_degraded"]) == (3, 0)

    for name in list_servers(cluster)[:RESTARTED_SERVER_COUNT]:
        wait_until(has_three_copies, "min_copies=3 and extents_degraded=0", interval=0.5)
        cluster.signal_processes([name], signal.SIGTERM)
        time.sleep(seconds / RESTARTED_SERVER_COUNT)
        cluster.start_named_processes([name])


def cut_rack_power(cluster: IsolatedCluster, seconds: float, has_leaders: bool = False) -> None:
    names = list_servers(cluster, "rack-0")
    if has_leaders:
        names += wait_until(lambda: list_etcd_leaders(cluster), "three voting etcd members")
        names.append(cluster.get_status()["leader"])
    cluster.cut_power(names)
    time.sleep(seconds)
    cluster.reconnect_processes()
    cluster.start_named_processes(names)


EVENTS = {
    "killed-server": Event(kill_server, 1.5, 1000),
    "paused-server": Event(pause_server, 1.5, 1000),
    "cut-off-server": Event(cut_off_server, 1.5, 1000),
    "rolling-restart": Event(restart_servers, 1.5, 1000),
    "rack": Event(cut_rack_power, 1, 2000),
    "rack-with-leaders": Event(
        lambda cluster, seconds: cut_rack_power(cluster, seconds, has_leaders=True), 1, 5000),
}


def list_volume_flags(cluster: IsolatedCluster, shape: Shape, interface: str) -> list[str]:
    """Each interface has every other volume."""
    indices = range(INTERFACES.index(interface), shape.get_volume_count(), len(INTERFACES))
    if interface == "library":
        return [f"--volume=bench-{index}" for index in indices]
    return [f"--uri={cluster.get_uri(f'bench-{index}', index // 2 % GATEWAY_COUNT)}"
            for index in indices]


def find_recovery_seconds(
    trace: RequestTrace, event_time: float, return_time: float, end_time: float
) -> float:
    """Returns the time from the return until the first window whose p99 is normal."""
    baseline = trace.select_interval(event_time - BASELINE_SECONDS, event_time - 1)
    limits = [max(LATENCY_RATIO * value, value + LATENCY_ALLOWANCE_MS)
              for value in trace.get_percentiles(baseline, 99)]
    for seconds in range(int(end_time - return_time) - WINDOW_SECONDS):
        start_time = return_time + seconds
        window = trace.select_interval(start_time, start_time + WINDOW_SECONDS)
        if np.all(np.less_equal(trace.get_percentiles(window, 99), limits)):
            return seconds
    return float("inf")


def print_timeline(
    name: str, trace: RequestTrace, event_time: float, return_time: float, end_time: float
) -> None:
    """Prints the longest read and write of each window in ms, and `|` at the event and return."""
    periods = []
    times = event_time - BASELINE_SECONDS, event_time, return_time, end_time
    for start_time, next_time in itertools.pairwise(times):
        bounds = np.linspace(start_time, next_time, round((next_time - start_time) / 4) + 1)
        maximums = [trace.get_percentiles(trace.select_interval(*window), 100)
                    for window in itertools.pairwise(bounds)]
        periods.append(" ".join(f"{read:.0f}/{write:.0f}" for read, write in maximums))
    print(f"  {name}:", " | ".join(periods), file=sys.stderr)


def measure_event(
    cluster: IsolatedCluster, shape: Shape, event: Event, outage_seconds: float
) -> JsonObject:
    rate = OPERATIONS_PER_DISK * shape.disk_count / len(INTERFACES)
    recovery_target = 10 + outage_seconds / 2
    trace_paths = {name: cluster.directory / f"{name}.csv" for name in INTERFACES}
    with cluster.start_isolated(), contextlib.ExitStack() as loads:
        flagged_ids = select_flagged_disks(cluster, shape)
        flags: JsonObject = {"prefilled": True, "zipf_exponent": 0.8, "threads": 2,
                             "ranges": cluster.directory / "working-set.json"}
        for name, trace_path in trace_paths.items():
            volume_flags = list_volume_flags(cluster, shape, name)
            flags["state"] = cluster.directory / f"{name}.json"
            # After a restart, the first write to each extent needs a commit.
            cluster.run_json("bench", *volume_flags, rate=6 * rate, read_share=0, duration="5s",
                             quiet=True, **flags)
            loads.enter_context(cluster.start_load(
                *volume_flags, rate=event.load_factor * rate, trace=trace_path, **flags))
        cluster.run_json("sim", "timing", "on")
        cluster.run_json("disk", "drain", *flagged_ids)
        time.sleep(SETTLING_SECONDS + BASELINE_SECONDS)
        event_time = time.time()
        event.outage(cluster, outage_seconds)
        return_time = time.time()
        disks = cluster.get_disks_by_id()
        undrained_count = sum(disks[key]["extent_count"] for key in flagged_ids)
        time.sleep(recovery_target + 2 * WINDOW_SECONDS)
        end_time = time.time()
    traces = {name: RequestTrace(path) for name, path in trace_paths.items()}
    for name, trace in traces.items():
        print_timeline(name, trace, event_time, return_time, end_time)
    figures: JsonObject = {
        f"{name}_ms": round(max(trace.get_percentiles(trace.times >= event_time - 1, 100)))
        for name, trace in traces.items()
    }
    recovery_seconds = find_recovery_seconds(
        RequestTrace(*trace_paths.values()), event_time, return_time, end_time)
    is_met = (max(figures.values()) <= event.longest_request_target_ms
              and recovery_seconds <= recovery_target)
    result = "missed" if not is_met else "met" if undrained_count else "no storm"
    return figures | {"target_ms": event.longest_request_target_ms, "recovery_s": recovery_seconds,
                      "target_s": recovery_target, "undrained": undrained_count, "result": result}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add = parser.add_argument
    add("--events", nargs="+", choices=EVENTS, default=list(EVENTS), help="outages to cause")
    add("--runs", type=int, default=1, help="of each event")
    add("--binary", type=Path, default=Path("build/bin/evac"), help="binary under test")
    add("--directory", type=Path, default=Path("/dev/shm/evac-outages"), help="keeps the image")
    add("--server-count", type=int, default=6, help="in six racks")
    add("--disk-gib", type=int, default=24, help="data on each flagged disk")
    add("--extent-mib", type=int, default=256, help="extent size")
    add("--outage-seconds", type=float, default=15, help="of all servers of a rolling restart")
    return parser.parse_args()


def main() -> int:
    arguments = parse_arguments()
    directory = arguments.directory.resolve()
    shape = Shape(arguments.server_count * DISKS_PER_SERVER, arguments.disk_gib,
                  arguments.extent_mib * MIB, base_port=10800, disks_per_server=DISKS_PER_SERVER,
                  thread_count=THREADS_PER_SERVER)
    cluster = IsolatedCluster(arguments.binary.resolve(), directory / "run", shape.thread_count)
    enter_network_namespace()
    image_directory = prepare_image(cluster, shape, directory / "images")
    results: list[str] = []
    for name in arguments.events * arguments.runs:
        restore_image(cluster, image_directory, "nearline")
        event = EVENTS[name]
        row: JsonObject = {"load": event.load_factor}
        row |= measure_event(cluster, shape, event, arguments.outage_seconds)
        if not results:
            print(f"{'event':18}", *(f"{key:>10}" for key in row))
        print(f"{name:18}", *(f"{value:>10}" for value in row.values()), flush=True)
        results.append(row["result"])
    shutil.rmtree(cluster.directory)
    return int(set(results) != {"met"})


if __name__ == "__main__":
    sys.exit(main())
