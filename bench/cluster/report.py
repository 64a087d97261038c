#!/usr/bin/env -S PYTHONPATH=.:${PYTHONPATH} /usr/bin/python3
"""Prints the figures of a run, from the output directories of its machines."""

import argparse
import itertools
import json
import subprocess
from collections import Counter
from datetime import datetime
from pathlib import Path

from common import read_records
from harness.cluster import BLOCK_SIZE, JsonObject
from machine import (
    Machine, compute_mean_rates, count_log_events, get_mean_network_rate, get_percentiles,
    summarize_processes, summarize_servers,
)

# A disk transfers 150 MB/s, with 4 KiB of header for each 64 KiB. A moved byte is read at its
# source, and written and read back at its target.
DISK_COPY_MB_PER_SECOND = 150 * 64 / 68 / 3
CLIENT_ACTIVITIES = ("client_read", "client_write", "log", "destaging")


def list_files(directories: list[Path], name: str) -> list[Path]:
    return [directory / name for directory in directories if (directory / name).exists()]


def summarize_load(paths: list[Path], *flags: str) -> JsonObject:
    """The exit status is ignored, since it is 1 for any report with a failed request."""
    command = ["evac", "bench", "merge", "--json", *map(str, paths), *flags]
    report = json.loads(subprocess.run(command, stdout=subprocess.PIPE).stdout)
    keys = ("operations_per_second", "longest_stall_ms", "errors", "wrong_reads")
    return {key: round(report[key]) for key in keys} | {
        f"{name}_ms_p50_p99_p999": [round(report[name][f"p{key}_ms"], 1) for key in (50, 99, 999)]
        for name in ("reads", "writes")
    }


def count_healthy_disks(sample: JsonObject) -> int:
    return int(sample["disk_count"]) - len(sample["flagged_extent_counts"])


def summarize_moves(samples: list[JsonObject]) -> JsonObject:
    """The rate counts the blocks that are flushed on their targets, before the read-back."""
    block_count = sum(
        max(later["copied_block_count"] - earlier["copied_block_count"], 0)
        for earlier, later in itertools.pairwise(samples)
    )
    seconds = samples[-1]["time"] - samples[0]["time"]
    megabytes = block_count * BLOCK_SIZE / 1e6
    return {
        "seconds": round(seconds),
        "flushed_mb_per_second": round(megabytes / seconds / count_healthy_disks(samples[0]), 2),
        "cutover_count": samples[-1]["cutovers_total"] - samples[0]["cutovers_total"],
        "max_moves_active": max(sample["moves_active"] for sample in samples),
        "min_copies": min(sample["min_copies"] for sample in samples),
        "leaders": sorted({str(sample["leader"]) for sample in samples}),
    }


def compute_limits(
    servers: list[Machine], baseline: list[JsonObject], megabytes: float
) -> JsonObject:
    """Returns the seconds that the copies need with all that the clients leave of a resource."""
    rates = compute_mean_rates(servers, baseline[0]["time"], baseline[-1]["time"])
    busy_disk_count = len(servers) * sum(rates[f"disk_{name}"] for name in CLIENT_ACTIVITIES)
    free_disk_count = count_healthy_disks(baseline[0]) - busy_disk_count
    limits = {"disks": round(megabytes / DISK_COPY_MB_PER_SECOND / free_disk_count)}
    if network_rate := get_mean_network_rate(servers):
        limits["network"] = round(megabytes / len(servers) / network_rate)
    return limits


def get_start_time(copy: JsonObject) -> float:
    return float(copy["end_time"] - sum(copy["seconds"].values()))


def compute_cutover_seconds(samples: list[JsonObject], percent: int) -> int | None:
    """Returns when `percent` of the extents had left the flagged disks, if they did."""
    remaining_count = sum(samples[0]["flagged_extent_counts"]) * (100 - percent) / 100
    return next((
        round(sample["time"] - samples[0]["time"]) for sample in samples
        if sum(sample["flagged_extent_counts"]) <= remaining_count
    ), None)


def summarize_drain(
    servers: list[Machine], baseline: list[JsonObject], samples: list[JsonObject]
) -> JsonObject:
    """`samples` begin before the flags. A drain that was cut off has the rate 0."""
    start = samples[0]["time"]
    empty_seconds = [
        next((sample["time"] for sample in samples if not sample["flagged_extent_counts"][index]),
             samples[-1]["time"]) - start
        for index in range(len(samples[0]["flagged_extent_counts"]))
    ]
    end = start + max(empty_seconds)
    is_complete = not any(samples[-1]["flagged_extent_counts"])
    megabytes = samples[0]["flagged_bytes"] / 1e6
    copies = {server: items for server in servers if (items := server.list_copies(start, end))}
    stage_ends = {
        "first_copy_started": [
            min((time for time in map(get_start_time, items) if time >= start), default=end)
            for items in copies.values()
        ],
        "copies_durable": [
            max(copy["end_time"] - copy["seconds"]["read_back"] for copy in items)
            for items in copies.values()
        ],
        "copies_read_back": [max(copy["end_time"] for copy in items) for items in copies.values()],
    }
    bulk_end = get_percentiles(stage_ends["copies_read_back"], 90)[0]
    last_servers = [
        server for server, time in zip(copies, stage_ends["copies_read_back"]) if time >= bulk_end
    ]
    rate = megabytes / count_healthy_disks(samples[0]) / (end - start)
    return {
        "drained_gb": round(megabytes / 1000),
        "seconds": round(end - start),
        "mb_per_second_per_healthy_disk": round(rate, 2) if is_complete else 0,
        "limit_seconds": compute_limits(servers, baseline, megabytes),
        "spare_network_mb_per_second_p0_p10_p50_p90": get_percentiles(
            (server.network_mb_per_second for server in servers), 0, 10, 50, 90
        ),
        "cutover_seconds_p50_p90_last": [
            compute_cutover_seconds(samples, percent) for percent in (50, 90, 100)
        ],
        "finish_seconds_p50_p90_last": {
            name: get_percentiles((time - start for time in times), 50, 90, 100)
            for name, times in stage_ends.items()
        } | {"flagged_disks_empty": get_percentiles(empty_seconds, 50, 90, 100)},
        "all_servers_until_p90": summarize_servers(servers, start, bulk_end),
        "last_servers": summarize_servers(last_servers, start, end),
    }


def build_report(directories: list[Path]) -> JsonObject:
    machines = [Machine(path.parent) for path in list_files(directories, "machine.jsonl")]
    servers = [machine for machine in machines if machine.is_server]
    statuses = read_records(list_files(directories, "status.jsonl")[0])
    load_paths = list_files(directories, "mixed.json")

    def summarize_period(start: float, end: float) -> JsonObject:
        # The last interval of the load would reach into the next step.
        return summarize_load(load_paths, f"--from={start:.3f}", f"--to={end - 2:.3f}")

    report: JsonObject = {"load": summarize_load(load_paths)}
    earlier_samples: list[JsonObject] = []
    baseline = earlier_samples
    for name, group in itertools.groupby(statuses, key=lambda sample: str(sample["window"])):
        samples = list(group)
        # A fault can precede the call of storm.py that records its window.
        window = earlier_samples[-1:] + samples
        start, end = window[0]["time"], window[-1]["time"]
        if end - start > 4:
            report[name] = summarize_period(start, end) | summarize_moves(window) | {
                "servers": summarize_servers(servers, start, end) if servers else {},
                "largest_cores_mib_sockets": summarize_processes(machines, start, end),
                "log_events": count_log_events(machines, start, end),
            }
        if name.startswith("baseline"):
            baseline = samples
        elif name.startswith("drain") and baseline and servers:
            drain = summarize_drain(servers, baseline, statuses[len(earlier_samples):])
            load = summarize_period(start, start + drain["seconds"])
            report[f"{name}-to-last-cutover"] = load | drain
        earlier_samples = earlier_samples + samples
    events = json.loads(list_files(directories, "events.json")[0].read_text())
    report["events"] = Counter(
        event["kind"] for event in events
        if datetime.fromisoformat(event["time"]).timestamp() >= statuses[0]["time"]
    )
    return report


def format_report(report: JsonObject, indent: str = "") -> str:
    if not any(isinstance(value, dict) for value in report.values()):
        fields = " ".join(f"{key}={json.dumps(value)}" for key, value in report.items())
        return f" {fields}"
    return "".join(
        f"\n{indent}{key}:"
        + (format_report(value, indent + "  ") if isinstance(value, dict) else f" {value}")
        for key, value in report.items()
    )


def print_report() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directories", nargs="+", type=Path, metavar="DIRECTORY")
    print(format_report(build_report(parser.parse_args().directories)).strip())


if __name__ == "__main__":
    print_report()
