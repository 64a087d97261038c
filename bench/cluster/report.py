#!/usr/bin/python3
"""Prints the figures of a run as JSON, from the output directories of its machines."""

import argparse
import gzip
import json
import statistics
import subprocess
import tempfile
from collections import Counter, defaultdict
from pathlib import Path

from commands import JsonObject, read_records

BLOCK_SIZE = 64 << 10
WARM_UP_SECONDS = 5
PROCESS_ROLES = ("controller", "etcd", "storage", "gateway")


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
        roles = [role for role in PROCESS_ROLES if role in last]
        if not roles:
            continue
        figures[f"{roles[0]}_machine_cores"].append(
            (last["cpu_seconds"] - first["cpu_seconds"]) / duration
        )
        figures[f"{roles[0]}_machine_sockets"].append(last["tcp_sockets"])
        for role in roles:
            cpu_seconds = last[role]["cpu_seconds"] - first[role]["cpu_seconds"]
            figures[f"{role}_cores"].append(cpu_seconds / duration)
            figures[f"{role}_rss_mib"].append(last[role]["rss_mib"])
        round_trips_ms += [value for sample in samples for value in sample["round_trips_ms"]]
    summary: JsonObject = {
        key: {"median": statistics.median(values), "max": max(values)}
        for key, values in sorted(figures.items())
    }
    if len(round_trips_ms) > 1:
        quantiles = statistics.quantiles(round_trips_ms, n=100, method="inclusive")
        summary["round_trip_ms"] = {
            "p50": quantiles[49], "p99": quantiles[98], "max": max(round_trips_ms),
        }
    return summary


def summarize_moves(samples: list[JsonObject]) -> JsonObject:
    """The copy window lasts from the last sample without a move to the last cutover."""
    first = next(
        previous for previous, sample in zip(samples, samples[1:])
        if sample["moves_active"] or sample["cutovers_total"] > previous["cutovers_total"]
    )
    last = max(samples, key=lambda sample: int(sample["cutovers_total"]))
    duration = last["time"] - first["time"]
    moved_bytes = BLOCK_SIZE * (last["blocks_moved_total"] - first["blocks_moved_total"])
    return {
        "start_time": first["time"], "end_time": last["time"], "copy_seconds": duration,
        "cutover_count": last["cutovers_total"] - first["cutovers_total"],
        "copy_mb_per_second": moved_bytes / 1e6 / duration,
        "min_copies": min(sample["min_copies"] for sample in samples),
        "max_extents_at_risk": max(sample["extents_at_risk"] for sample in samples),
        "max_status_seconds": max(sample["status_seconds"] for sample in samples),
        "final_health": samples[-1]["health"],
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


def build_report(directories: list[Path], temporary_directory: Path) -> JsonObject:
    machines = [read_records(path) for path in list_files(directories, "machine.jsonl")]
    statuses = read_records(list_files(directories, "status.jsonl")[0])
    storms = read_records(list_files(directories, "storms.jsonl")[0])
    paths = {
        phase: extract_reports(directories, phase, temporary_directory)
        for phase in ("prefill", "saturate", "mixed", "verify")
    }
    totals = {phase: merge_reports(files) for phase, files in paths.items() if files}

    def summarize_window(start: float, end: float) -> JsonObject:
        load = merge_reports(paths["mixed"], f"--from={start:.3f}", f"--to={end:.3f}")
        return summarize_load(load) | {"machines": summarize_machines(machines, start, end)}

    load_start = totals["mixed"]["start_time"]
    end_times = [storm["time"] for storm in storms[1:]]
    end_times.append(load_start + totals["mixed"]["duration_seconds"])
    for storm, end_time in zip(storms, end_times):
        storm |= summarize_moves(
            [sample for sample in statuses if storm["time"] - 0.5 <= sample["time"] <= end_time]
        )
        storm["load"] = summarize_window(storm["start_time"], storm["end_time"])
    return {
        "format": "evac-cluster-report-1",
        "phases": {phase: summarize_load(total) for phase, total in totals.items()},
        "baseline": summarize_window(load_start + WARM_UP_SECONDS, storms[0]["time"] - 0.5),
        "storms": storms,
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
