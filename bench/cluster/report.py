#!/usr/bin/env -S PYTHONPATH=.:${PYTHONPATH} /usr/bin/python3
"""Prints the figures of a run as JSON, from the output directories of its machines."""

import argparse
import gzip
import itertools
import json
import re
import statistics
import subprocess
import tempfile
from collections import Counter, defaultdict
from pathlib import Path

from common import LOST_SERVER, read_records, summarize_latencies
from harness.cluster import BLOCK_SIZE, JsonObject
from load import PHASES

WARM_UP_SECONDS = 5
PROCESS_ROLES = ("controller", "etcd", "storage", "gateway", "bench")


def list_files(directories: list[Path], name: str) -> list[Path]:
    return [directory / name for directory in directories if (directory / name).exists()]


def merge_reports(paths: list[Path], *flags: str) -> JsonObject:
    """The exit status is ignored, since it is 1 for any report with a failed request."""
    command = ["evac", "bench", "merge", "--json", *map(str, paths), *flags]
    return dict(json.loads(subprocess.run(command, stdout=subprocess.PIPE).stdout))


def summarize_load(report: JsonObject) -> JsonObject:
    keys = ("duration_seconds", "operations_per_second", "bytes_per_second", "longest_stall_ms",
            "errors", "wrong_reads")
    operation_keys = ("operations_per_second", "p50_ms", "p99_ms", "p999_ms", "max_ms")
    return {key: report[key] for key in keys} | {
        name: {key: report[name][key] for key in operation_keys} for name in ("reads", "writes")
    }


def summarize_machines(machines: list[list[JsonObject]], start: float, end: float) -> JsonObject:
    """Returns the median and maximum of each figure over the machines that were up throughout."""
    figures: dict[str, list[float]] = defaultdict(list)
    round_trips_ms: list[int] = []
    for all_samples in machines:
        samples = [sample for sample in all_samples if start - 1 <= sample["time"] <= end + 1]
        if len(samples) < 2 or samples[-1]["time"] < end - 1:
            continue
        first, last = samples[0], samples[-1]
        duration = last["time"] - first["time"]
        roles = [role for role in PROCESS_ROLES if role in first and role in last]
        if not roles:
            continue
        figures[f"{roles[0]}_machine_cores"].append(
            (last["cpu_seconds"] - first["cpu_seconds"]) / duration
        )
        for role in roles:
            cpu_seconds = last[role]["cpu_seconds"] - first[role]["cpu_seconds"]
            figures[f"{role}_cores"].append(cpu_seconds / duration)
            figures[f"{role}_rss_mib"].append(last[role]["rss_mib"])
            figures[f"{role}_sockets"].append(
                max(sample.get(role, {}).get("sockets", 0) for sample in samples)
            )
        round_trips_ms += [value for sample in samples for value in sample["round_trips_ms"]]
    summary: JsonObject = {
        key: {"median": statistics.median(values), "max": max(values)}
        for key, values in sorted(figures.items())
    }
    if len(round_trips_ms) > 1:
        summary["round_trip_ms"] = summarize_latencies(round_trips_ms)
    return summary


def summarize_moves(samples: list[JsonObject]) -> JsonObject:
    first, last = samples[0], samples[-1]
    server_rates = {
        server: max(count - first["copied_blocks"][server], 0) * BLOCK_SIZE / 1e6
        / (last["time"] - first["time"])
        for server, count in last["copied_blocks"].items()
    }
    return {
        "cutover_count": last["cutovers_total"] - first["cutovers_total"],
        "copy_mb_per_second": sum(server_rates.values()),
        "copy_mb_per_second_by_target": server_rates,
        "max_moves_active": max(sample["moves_active"] for sample in samples),
        "min_copies": min(sample["min_copies"] for sample in samples),
        "leaders": sorted({sample["leader"] for sample in samples}),
    }


def summarize_network(directories: list[Path]) -> JsonObject:
    """Groups the runs of network.py by their rate."""
    runs_by_rate = defaultdict(list)
    for path in list_files(directories, "network.jsonl"):
        for run in read_records(path):
            runs_by_rate[run["rate"]].append(run)
    return {
        str(rate): {
            "offered_per_second": rate * len(runs),
            "operations_per_second": sum(run["operations_per_second"] for run in runs),
        } | {
            f"{kind}_ms": summarize_latencies([value for run in runs for value in run[kind]])
            for kind in ("reads", "writes")
        } for rate, runs in runs_by_rate.items()
    }


def summarize_histories(directories: list[Path]) -> JsonObject:
    checks = [json.loads(path.read_text()) for path in list_files(directories, "history.json")]
    return {
        "volume_count": len(checks),
        "operation_counts": sum((Counter(item["operation_counts"]) for item in checks), Counter()),
    } | {key: sum(check[key] for check in checks) for key in ("violation_count", "error_count")}


def extract_reports(directories: list[Path], phase: str, temporary_directory: Path) -> list[Path]:
    paths = []
    for index, compressed_path in enumerate(list_files(directories, f"{phase}.json.gz")):
        paths.append(temporary_directory / f"{phase}-{index}.json")
        paths[-1].write_bytes(gzip.decompress(compressed_path.read_bytes()))
    return paths


def find_common_window(paths: list[Path]) -> tuple[float, float]:
    """Returns the period in which all client machines ran the phase, without its warm-up."""
    reports = [json.loads(path.read_text()) for path in paths]
    return (
        max(report["start_time"] for report in reports) + WARM_UP_SECONDS,
        min(report["start_time"] + report["duration_seconds"] for report in reports) - 1,
    )


def build_report(directories: list[Path], temporary_directory: Path) -> JsonObject:
    machines = [read_records(path) for path in list_files(directories, "machine.jsonl")]
    statuses = read_records(list_files(directories, "status.jsonl")[0])
    events = json.loads(list_files(directories, "events.json")[0].read_text())
    paths = {phase: extract_reports(directories, phase, temporary_directory) for phase in PHASES}

    def summarize_window(phase: str, start: float, end: float) -> JsonObject:
        load = merge_reports(paths[phase], f"--from={start:.3f}", f"--to={end:.3f}")
        return summarize_load(load) | {"machines": summarize_machines(machines, start, end)}

    windows = {}
    for name, group in itertools.groupby(statuses, key=lambda sample: str(sample["window"])):
        samples = list(group)
        if samples[-1]["time"] - samples[0]["time"] > 2:
            # The last interval of the load would reach into the next step.
            load = summarize_window("mixed", samples[0]["time"], samples[-1]["time"] - 1)
            windows[name] = load | summarize_moves(samples)
    if paths["overload"]:
        windows["overload"] = summarize_window("overload", *find_common_window(paths["overload"]))
    return {
        "format": "evac-cluster-report-3",
        "phases": {
            phase: {"machine_count": len(files)} | summarize_load(merge_reports(files))
            for phase, files in paths.items() if files
        },
        "false_offline_events": [
            event for event in events
            if event["kind"] == "offline" and not re.search(rf"{LOST_SERVER}\b", event["message"])
        ],
        "windows": windows,
        "network": summarize_network(directories),
        "history": summarize_histories(directories),
    }


def print_report() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directories", nargs="+", type=Path, metavar="DIRECTORY")
    directories = parser.parse_args().directories
    with tempfile.TemporaryDirectory() as temporary_directory:
        print(json.dumps(build_report(directories, Path(temporary_directory)), indent=1))


if __name__ == "__main__":
    print_report()
