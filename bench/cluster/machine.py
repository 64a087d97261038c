"""The samples of monitor.py, and the figures that follow from those of many machines."""

import statistics
from collections import Counter
from collections.abc import Iterable
from pathlib import Path

from common import read_records
from harness.cluster import BLOCK_SIZE, JsonObject

PROCESS_ROLES = ("storage", "bench", "controller", "etcd")
COUNTER_KEYS = (
    "cpu_seconds", "idle_seconds", "steal_seconds", "received_mb", "sent_mb", "sent_packets"
)
# Smaller copies are those of the working set, which follow replacements by clients.
MINIMUM_COPY_BLOCK_COUNT = 256


def get_percentiles(values: Iterable[float], *percents: int) -> list[float]:
    ordered = sorted(values)
    return [
        round(ordered[min(len(ordered) * percent // 100, len(ordered) - 1)], 2)
        for percent in percents if ordered
    ]


def get_percentages(totals: dict[str, float]) -> dict[str, float]:
    total = sum(totals.values()) or 1
    return {name: round(100 * value / total, 1) for name, value in totals.items()}


class Machine:
    def __init__(self, directory: Path) -> None:
        self.name = directory.name
        self.samples = read_records(directory / "machine.jsonl")
        self.is_server = any("storage" in sample for sample in self.samples)
        path = directory / "network.jsonl"
        self.network_mb_per_second = read_records(path)[-1]["mb_per_second"] if path.exists() else 0

    def select_samples(self, start: float, end: float) -> list[JsonObject]:
        return [sample for sample in self.samples if start - 1 <= sample["time"] <= end + 1]

    def list_copies(self, start: float, end: float) -> list[JsonObject]:
        """Returns those of filled extents that this machine has completed as a target."""
        copies = [copy for sample in self.samples for copy in sample["copies"]]
        return [
            copy for copy in copies
            if start <= copy["end_time"] <= end and copy["block_count"] >= MINIMUM_COPY_BLOCK_COUNT
        ]

    def compute_rates(self, start: float, end: float) -> dict[str, float]:
        """Returns the growth of each counter in a second. Seconds become cores or disks."""
        samples = self.select_samples(start, end)
        if len(samples) < 2:
            return {}
        first, last = flatten_counters(samples[0]), flatten_counters(samples[-1])
        duration = samples[-1]["time"] - samples[0]["time"]
        return {key: (last[key] - first[key]) / duration for key in last if key in first}


def flatten_counters(sample: JsonObject) -> dict[str, float]:
    counters = {key: sample[key] for key in COUNTER_KEYS}
    for role in filter(sample.__contains__, PROCESS_ROLES):
        counters[f"{role}_cpu_seconds"] = sample[role]["cpu_seconds"]
        counters[f"{role}_run_queue_seconds"] = sample[role]["run_queue_seconds"]
    return counters | {f"disk_{name}": value for name, value in sample["disk_seconds"].items()}


def compute_mean_rates(machines: list[Machine], start: float, end: float) -> dict[str, float]:
    totals: Counter[str] = Counter()
    for machine in machines:
        totals.update(machine.compute_rates(start, end))
    return {key: value / len(machines) for key, value in totals.items()}


def summarize_servers(servers: list[Machine], start: float, end: float) -> JsonObject:
    """`kernel_and_other` is mostly the network stack, with its tunnel if it has one."""
    rates = Counter(compute_mean_rates(servers, start, end))
    processes = {role: rates[f"{role}_cpu_seconds"] for role in ("storage", "bench")}
    copies = [copy for server in servers for copy in server.list_copies(start, end)]
    stage_seconds: Counter[str] = Counter()
    for copy in copies:
        stage_seconds.update(copy["seconds"])
    samples = [sample for server in servers for sample in server.select_samples(start, end)]
    return {
        "processor_percent": get_percentages(processes | {
            "kernel_and_other": rates["cpu_seconds"] - sum(processes.values()),
            "stolen": rates["steal_seconds"], "idle": rates["idle_seconds"],
        }),
        "storage_threads_waiting_for_a_core": round(rates["storage_run_queue_seconds"], 2),
        "received_and_sent_mb_per_second": [round(rates["received_mb"]), round(rates["sent_mb"])],
        "sent_packets_per_second": round(rates["sent_packets"]),
        "round_trip_ms_p50_p99": get_percentiles(
            (value for sample in samples for value in sample["round_trips_ms"]), 50, 99
        ),
        "disk_percent": get_percentages({
            key.removeprefix("disk_"): rate for key, rate in rates.items() if "disk_" in key
        }),
        "copy_percent": get_percentages(dict(stage_seconds)),
        "copied_mb_per_server": round(
            sum(copy["block_count"] for copy in copies) * BLOCK_SIZE / 1e6 / len(servers)
        ),
    }


def summarize_processes(machines: list[Machine], start: float, end: float) -> JsonObject:
    """Returns the cores, MiB and sockets of the largest process of each role."""
    summary = {}
    all_rates = [machine.compute_rates(start, end) for machine in machines]
    samples = [sample for machine in machines for sample in machine.select_samples(start, end)]
    for role in PROCESS_ROLES:
        if processes := [sample[role] for sample in samples if role in sample]:
            summary[role] = [
                round(max(rates.get(f"{role}_cpu_seconds", 0) for rates in all_rates), 2),
                *(max(item.get(key, 0) for item in processes) for key in ("rss_mib", "sockets")),
            ]
    return summary


def count_log_events(machines: list[Machine], start: float, end: float) -> dict[str, int]:
    counts: Counter[str] = Counter()
    for machine in machines:
        for sample in machine.select_samples(start + 1, end):
            counts.update(sample["event_counts"])
    return dict(counts.most_common(8))


def get_mean_network_rate(servers: list[Machine]) -> float:
    return float(statistics.mean(server.network_mb_per_second for server in servers))
