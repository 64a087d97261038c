#!/usr/bin/env -S PYTHONPATH=.:${PYTHONPATH} /usr/bin/python3
"""Measures the map service at fleet size and prints one JSON line per phase; see
docs/operations/sizing.md."""

import argparse
import itertools
import json
import math
import os
import random
import resource
import shutil
import signal
import tempfile
import time
from collections import Counter
from collections.abc import Callable
from functools import partial
from pathlib import Path

from harness.cluster import JsonObject
from operator_phases import measure_commands, measure_http, measure_large_volume
from service import SERVER_PROCESS_COUNT, MapService, measure_wait

DISKS_PER_SERVER = 20
CLIENT_PROCESS_COUNT = 10
ROLE_NAMES = [f"{role}-{index}" for role in ("controller", "etcd") for index in range(3)]
FLEETS = {
    "4PB": dict(server_count=600, volume_count=1000, extents_per_volume=3726, extent_gib=1),
    "100PB": dict(server_count=1200, volume_count=20000, extents_per_volume=291, extent_gib=16),
}


def summarize_recordings(recordings: list[JsonObject]) -> JsonObject:
    counts: Counter[float] = Counter()
    for recording in recordings:
        counts.update(dict(zip(recording["bucket_limits_ms"], recording["bucket_counts"])))
    limits = sorted(counts)
    ranks = list(itertools.accumulate(counts[limit] for limit in limits))
    summary: JsonObject = {"count": ranks[-1]}
    for name, quantile in (("p50_ms", 0.5), ("p90_ms", 0.9), ("p99_ms", 0.99), ("max_ms", 1)):
        limit = next(limit for limit, rank in zip(limits, ranks) if rank >= quantile * ranks[-1])
        summary[name] = round(limit, 2)
    if error_count := sum(recording["error_count"] for recording in recordings):
        summary["errors"] = [error_count, max(each["first_error"] for each in recordings)]
    return summary


class RollingStorm:
    """Keeps one in thirty disks draining, and returns drained disks to service."""

    def __init__(self, service: MapService) -> None:
        self.service = service
        self.disk_count = service.options.server_count * DISKS_PER_SERVER
        self.batches: list[list[str]] = []
        self.status_seconds: list[float] = []
        status = self.read_status()
        self.cutover_total = self.refill_total = status["cutovers_total"]
        # Skips the disks that earlier storms have emptied.
        self.batch_index = math.ceil(20 * self.cutover_total / status["extent_count"])

    def read_status(self) -> JsonObject:
        start_time = time.monotonic()
        status = self.service.run_json("status")
        self.status_seconds.append(time.monotonic() - start_time)
        if status is None:
            raise RuntimeError("`evac status` failed")
        return dict(status)

    def continue_storm(self) -> None:
        status = self.read_status()
        self.cutover_total = status["cutovers_total"]
        if self.cutover_total < self.refill_total:
            return
        self.batch_index += 1
        numbers = range(self.batch_index % 30 + 1, self.disk_count + 1, 30)
        self.batches.append([f"disk-{number}" for number in numbers])
        self.service.run_json("disk", "drain", *self.batches[-1])
        self.refill_total += status["extent_count"] * (0.07 if len(self.batches) == 1 else 0.1)
        if len(self.batches) > 3:
            self.service.run_json("disk", "undrain", *self.batches.pop(0))

    def end_storm(self) -> None:
        for batch in self.batches:
            self.service.run_json("disk", "undrain", *batch)
        measure_wait(lambda: self.read_status()["moves_active"] == 0)


def start_lookups(service: MapService, seconds: float) -> None:
    for index in range(CLIENT_PROCESS_COUNT):
        service.start_load(
            f"lookups-{index}",
            "lookups",
            client_count=service.options.lookup_client_count // CLIENT_PROCESS_COUNT,
            lookup_rate=service.options.lookup_rate / CLIENT_PROCESS_COUNT,
            duration_seconds=seconds,
        )


def measure_idle(service: MapService) -> JsonObject:
    time.sleep(5)
    return {}


def measure_lookups(service: MapService) -> JsonObject:
    start_lookups(service, 10)
    return {"lookups": summarize_recordings(service.wait_for_loads("lookups"))}


def measure_cutovers(service: MapService) -> JsonObject:
    seconds = service.options.cutover_seconds
    storm = RollingStorm(service)
    start_total = storm.cutover_total
    start_time = time.monotonic()
    start_lookups(service, seconds)
    service.start_load("replace", "replace", duration_seconds=seconds)
    etcd_sizes: list[int] = []
    minute_totals: list[int] = []
    while (elapsed := time.monotonic() - start_time) < seconds:
        if elapsed >= 60 * len(etcd_sizes):
            etcd_sizes.append(service.get_etcd_size_mib())
            minute_totals.append(storm.cutover_total)
        time.sleep(3 if storm.batches else 0)
        storm.continue_storm()
    result = {
        "cutovers_per_minute": round((storm.cutover_total - start_total) / elapsed * 60),
        "cutovers_by_minute": [
            after - before
            for before, after in itertools.pairwise(minute_totals + [storm.cutover_total])
        ],
        "lookups": summarize_recordings(service.wait_for_loads("lookups")),
        "replacements": summarize_recordings(service.wait_for_loads("replace")),
        "status_max_seconds": round(max(storm.status_seconds), 2),
        "etcd_mib_by_minute": etcd_sizes + [service.get_etcd_size_mib()],
    }
    storm.end_storm()
    return result


def measure_failover(service: MapService) -> JsonObject:
    """Flags many disks at once. Then kills the leader, and starts it again."""
    storm = RollingStorm(service)
    flagged_count = service.options.flagged_count
    numbers = random.Random(1).sample(range(1, storm.disk_count + 1), flagged_count)
    storm.batches.append([f"disk-{number}" for number in numbers])
    service.run_json("disk", "drain", *storm.batches[0])
    start_total = storm.read_status()["cutovers_total"]
    start_time = time.monotonic()
    while time.monotonic() < start_time + service.options.storm_seconds:
        time.sleep(3)
        cutover_count = storm.read_status()["cutovers_total"] - start_total
    cutover_rate = round(60 * cutover_count / (time.monotonic() - start_time))
    status_seconds = round(max(storm.status_seconds), 2)
    status = storm.read_status()
    if status["moves_active"] == 0:
        raise RuntimeError(f"no move is active with flagged_count={flagged_count}; flag more disks")
    leader = status["leader"]
    snapshot_count = service.get_shard_counter("snapshot_count")
    election_count = service.count_log_lines("elected as leader")
    service.kill_processes(leader)
    election = measure_wait(lambda: service.count_log_lines("elected as leader") > election_count)
    total = storm.read_status()["cutovers_total"]
    first_status_seconds = storm.status_seconds[-1]
    resumption = measure_wait(lambda: storm.read_status()["cutovers_total"] > total)
    service.start_role(leader)
    start = measure_wait(lambda: service.run_json("status", controller_index=int(leader[-1])))
    storm.end_storm()
    return {
        "cutovers_per_minute": cutover_rate,
        "status_max_seconds": status_seconds,
        "election_seconds": election,
        "first_cutover_seconds": round(election + first_status_seconds + resumption, 2),
        "start_seconds": start,
        "snapshot_count": service.get_shard_counter("snapshot_count") - snapshot_count,
    }


def measure_outage(service: MapService) -> JsonObject:
    """Flags one disk in 30. Then pauses a sixth of the servers for 10 s, during which clients ask
    for more replacements than the controllers can commit."""
    storm = RollingStorm(service)
    start_time = time.monotonic()
    storm.continue_storm()
    result: JsonObject = {"flag_seconds": round(time.monotonic() - start_time, 2)}
    time.sleep(3)
    result["started_moves"] = storm.read_status()["moves_active"]
    disk_count = storm.disk_count // SERVER_PROCESS_COUNT

    def count_events(kind: str) -> int:
        time.sleep(0.2)
        return sum(event["kind"] == kind for event in service.run_json("events"))

    def measure_records(kind: str, signal_number: int) -> float:
        count = count_events(kind) + disk_count
        service.processes["servers-0"].send_signal(signal_number)
        return measure_wait(lambda: count_events(kind) >= count)

    service.start_load("flood", "flood", client_count=500, duration_seconds=10)
    result["offline_seconds"] = measure_records("offline", signal.SIGSTOP)
    while service.processes["flood"].poll() is None:
        storm.read_status()
        time.sleep(1)
    result["replacements"] = summarize_recordings(service.wait_for_loads("flood"))
    result["online_seconds"] = measure_records("online", signal.SIGCONT)
    start_time = time.monotonic()
    while storm.read_status()["moves_active"] > 0:
        time.sleep(1)
    result["completion_seconds"] = round(time.monotonic() - start_time, 1)
    storm.end_storm()
    return result | {"status_max_seconds": round(max(storm.status_seconds), 2)}


def measure_creations(service: MapService) -> JsonObject:
    """Creates volumes, 64 at a time."""
    volume_count = service.options.creation_count
    revision = service.get_etcd_revision()
    first_volume = len(service.run_json("volume", "list"))
    start_time = time.monotonic()
    service.start_load(
        "volumes",
        "volumes",
        first_volume=first_volume,
        volume_count=volume_count,
        extents_per_volume=service.options.created_volume_gib,
        extent_gib=1,
        client_count=64,
    )
    creations = summarize_recordings(service.wait_for_loads("volumes"))
    rate = round(volume_count / (time.monotonic() - start_time))
    commit_count = service.get_etcd_revision() - revision
    return {"creations_per_second": rate, "creations": creations, "commits": commit_count}


def measure_attachments(service: MapService) -> JsonObject:
    """Starts all clients at once. Those of an earlier phase are killed first, as in a crash."""
    service.kill_processes("clients")
    revision = service.get_etcd_revision()
    client_count = service.options.attached_client_count // CLIENT_PROCESS_COUNT
    for index in range(CLIENT_PROCESS_COUNT):
        service.start_load(
            f"clients-{index}",
            "attach",
            first_volume=index * client_count,
            client_count=client_count,
        )
    measure_wait(lambda: len(service.read_last_lines("clients")) == CLIENT_PROCESS_COUNT)
    return {
        "clients": summarize_recordings(service.read_last_lines("clients")),
        "commits": service.get_etcd_revision() - revision,
    }


def measure_detachment(service: MapService) -> JsonObject:
    service.kill_processes("clients")
    return measure_idle(service)


def measure_server_start(service: MapService) -> JsonObject:
    return service.start_servers(service.options.cutover_limit / 60)


def measure_recovery(service: MapService) -> JsonObject:
    """Erases all etcd members, and rebuilds the map from the stand-in disks."""

    def describe_map() -> tuple[object, ...]:
        volumes = service.run_json("volume", "list")
        return (
            volumes,
            [(disk["id"], disk["server"]) for disk in service.run_json("disk", "list")],
            service.run_json("status")["extent_count"],
            service.run_json("volume", "locate", volumes[-1]["name"], "--block=0")["disks"],
        )

    description = describe_map()
    shard_count = service.get_shard_counter("started_count")
    for role in ROLE_NAMES:
        service.kill_processes(role)
    for role in ROLE_NAMES[3:]:
        shutil.rmtree(service.directory / role)
    for role in ROLE_NAMES:
        service.start_role(role)
    start_time = time.monotonic()
    report = service.run_json("map", "reconcile")
    measure_wait(lambda: service.get_shard_counter("started_count") == shard_count)
    recovery_seconds = round(time.monotonic() - start_time, 1)
    if report is None or describe_map() != description:
        raise RuntimeError(f"the rebuilt map differs from the lost one: report={report}")
    return {"recovery_seconds": recovery_seconds, "online_disks": report["online_disks"]}


def create_map(service: MapService) -> None:
    """Registers the disks with one controller, and writes the volumes directly to etcd."""
    service.start_role(ROLE_NAMES[0])
    print("first-start", json.dumps(measure_server_start(service)), flush=True)
    measure_wait(lambda: service.run_json("settings", "set", "--rebalancing=off"))
    service.kill_processes("controller")
    service.kill_processes("servers")
    service.start_load(
        "fill",
        "fill",
        etcd=",".join(service.etcd_addresses),
        moved_share=service.options.moved_share,
    )
    service.wait_for_loads("fill")


def measure_controller_starts(service: MapService) -> JsonObject:
    """Restarts the controllers in turn, each until it answers `status`."""
    start_seconds, cpu_seconds = [], []
    for index, role in enumerate(ROLE_NAMES[:3]):
        service.kill_processes(role)
        service.start_role(role)
        command = partial(service.run_json, "status", controller_index=index)
        start_seconds.append(measure_wait(command, timeout=600))
        cpu_seconds.append(service.get_cpu_seconds(role, False))
    return {
        "start_seconds": start_seconds,
        "start_cpu_seconds": cpu_seconds,
        "etcd_mib": service.get_etcd_size_mib(),
        "etcd_peak_mib": service.get_peak_memory_mib("etcd-0"),
    }


PHASES = {
    "idle": measure_idle,
    "commands": measure_commands,
    "http": measure_http,
    "large-volume": measure_large_volume,
    "lookups": measure_lookups,
    "cutovers": measure_cutovers,
    "failover": measure_failover,
    "outage": measure_outage,
    "creations": measure_creations,
    "attach": measure_attachments,
    "restart-clients": measure_attachments,
    "detach": measure_detachment,
    "restart-controllers": measure_controller_starts,
    "restart-servers": measure_server_start,
    "recovery": measure_recovery,
}


def run_phase(service: MapService, name: str, phase: Callable[[MapService], JsonObject]) -> None:
    def count_incidents() -> Counter[str]:
        texts = ("elected as leader", "kind=offline", "reloading the map")
        return Counter({text: service.count_log_lines(text) for text in texts})

    def list_cpu_seconds() -> list[float]:
        totals = [service.get_cpu_seconds(role, False) for role in ROLE_NAMES]
        return totals + [service.get_cpu_seconds(role, True) for role in ROLE_NAMES[:3]]

    incidents = count_incidents()
    cpu_seconds = list_cpu_seconds()
    start_time = time.monotonic()
    result = phase(service)
    seconds = time.monotonic() - start_time
    result |= count_incidents() - incidents
    result["seconds"] = round(seconds, 1)
    cores = [
        round(max(0, after - before) / seconds, 2)
        for before, after in zip(cpu_seconds, list_cpu_seconds())
    ]
    result["cores"] = cores[: len(ROLE_NAMES)]
    result["controller_cpu_seconds"] = round(sum(cores[:3]) * seconds, 1)
    result["main_thread"] = max(cores[len(ROLE_NAMES):])
    result["peak_mib"] = max(service.get_peak_memory_mib(role) for role in ROLE_NAMES[:3])
    result["load"] = round(os.getloadavg()[0])
    print(name, json.dumps(result, separators=(",", ":")), flush=True)


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--phases", nargs="+", choices=list(PHASES), default=list(PHASES))
    parser.add_argument("--binary-directory", type=Path, default=Path("build/bin"))
    parser.add_argument("--directory", type=Path, help="keeps the map and the logs for later runs")
    parser.add_argument("--base-port", type=int, default=8000)
    parser.add_argument("--fleet", choices=list(FLEETS), default="4PB", help="sets the defaults")
    parser.add_argument("--server-count", type=int, help="a multiple of 6")
    parser.add_argument("--shards-per-server", type=int, default=4)
    parser.add_argument("--volume-count", type=int)
    parser.add_argument("--extents-per-volume", type=int)
    parser.add_argument("--extent-gib", type=int)
    parser.add_argument("--cutover-seconds", type=float, default=600)
    parser.add_argument(
        "--cutover-limit", type=float, default=600000, help="copies a minute of the stand-in disks"
    )
    parser.add_argument("--flagged-count", type=int, default=400, help="disks, in `failover`")
    parser.add_argument("--storm-seconds", type=float, default=30, help="before the failover")
    parser.add_argument("--lookup-rate", type=float, default=100000)
    parser.add_argument("--lookup-client-count", type=int, default=1000)
    parser.add_argument("--moved-share", type=float, default=0, help="of the initial entries")
    parser.add_argument("--creation-count", type=int, default=10000)
    parser.add_argument("--created-volume-gib", type=int, default=16)
    parser.add_argument(
        "--attached-client-count", type=int, default=10000, help="each needs a volume of its own"
    )
    parser.set_defaults(**FLEETS[parser.parse_args().fleet])
    return parser.parse_args()


def main() -> None:
    options = parse_options()
    _, descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    with tempfile.TemporaryDirectory(prefix="evac-map-") as temporary_directory:
        directory = options.directory or Path(temporary_directory)
        directory.mkdir(exist_ok=True)
        is_new = not any(directory.iterdir())
        service = MapService(options, directory)
        try:
            for role in ROLE_NAMES[3:]:
                service.start_role(role)
            if is_new:
                create_map(service)
            for role in ROLE_NAMES[:3]:
                service.start_role(role)
            run_phase(service, "cold-start", measure_server_start)
            for name in options.phases:
                run_phase(service, name, PHASES[name])
        finally:
            service.kill_processes("")


if __name__ == "__main__":
    main()
