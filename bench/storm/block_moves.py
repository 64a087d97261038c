"""Moves of one-block extents, which measure the map service from end to end."""

import itertools
import shutil
import signal
import time

from harness.bench_cluster import BenchCluster
from harness.cluster import JsonObject
from harness.polling import wait_until
from harness.request_trace import RequestTrace
from host import read_cpu_seconds

WARM_UP_SECONDS = 15
BASELINE_SECONDS = 15
MOVE_SECONDS = 60
# After the last move, while clients still hold outdated entries.
STALE_SECONDS = 3
CLIENT_RATE = 2000


def drain_servers(cluster: BenchCluster, end_time: float, fails_disk: bool) -> None:
    """Drains the servers in turn. With `fails_disk`, a disk dies during the first drain."""
    disks = [disk for disk in cluster.list_disks() if disk["state"] != "failed"]
    failed_ids: list[str] = []

    def are_empty(disk_ids: list[str]) -> bool:
        current_disks = cluster.get_disks_by_id()
        return all(current_disks[key]["extent_count"] == 0 for key in disk_ids)

    for server in itertools.cycle(sorted({disk["server"] for disk in disks})):
        disk_ids = [
            disk["id"] for disk in disks
            if disk["server"] == server and disk["id"] not in failed_ids
        ]
        cluster.run_json("disk", "drain", *disk_ids)
        if fails_disk and not failed_ids:
            time.sleep(0.5)
            failed_ids.append(disk_ids.pop())
            cluster.run_json("sim", "fail", *failed_ids)
        wait_until(lambda: are_empty(disk_ids + failed_ids), f"the drain of server={server}", 600,
                   interval=0.05)
        cluster.run_json("disk", "undrain", *disk_ids)
        if time.time() >= end_time:
            return


def read_storage_cpu_seconds(cluster: BenchCluster) -> float:
    return sum(
        read_cpu_seconds(process["pid"])
        for process in cluster.run_json("cluster", "ps") if process["role"] == "storage"
    )


def run_block_moves(cluster: BenchCluster, base_port: int) -> JsonObject:
    """Servers are drained in turn for a minute, and a flagged disk dies halfway.

    Every client caches all entries, so each move leaves it stale. One client is also paused for the
    first half.
    """
    shutil.rmtree(cluster.directory, ignore_errors=True)
    cluster.directory.mkdir(parents=True)
    trace_path = cluster.directory / "trace.csv"
    active, paused = (
        {"volume_prefix": name, "volume_count": count, "volume_size": "224MiB",
         "state": cluster.directory / f"{name}.json", "pattern": "uniform"}
        for name, count in (("active", 8), ("paused", 1))
    )
    with cluster.start_processes(
        disk_size="1GiB", extent_size="64KiB", prewrite=True, base_port=base_port
    ):
        # The drained disks return empty.
        cluster.run_json("settings", "set", rebalancing="off")
        for flags in (active, paused):
            cluster.run_json("bench", mode="prefill", quiet=True, **flags)
        with (
            cluster.start_load(rate=20, read_share=1, **paused) as paused_load,
            cluster.start_load(rate=CLIENT_RATE, trace=trace_path, **active),
        ):
            time.sleep(WARM_UP_SECONDS)
            cpu_seconds = [read_storage_cpu_seconds(cluster)]
            time.sleep(BASELINE_SECONDS)
            cpu_seconds.append(read_storage_cpu_seconds(cluster))
            paused_load.send_signal(signal.SIGSTOP)
            start_time = time.time()
            drain_servers(cluster, start_time + MOVE_SECONDS / 2, fails_disk=False)
            paused_load.send_signal(signal.SIGCONT)
            drain_servers(cluster, start_time + MOVE_SECONDS, fails_disk=True)
            end_time = time.time()
            cpu_seconds.append(read_storage_cpu_seconds(cluster))
            time.sleep(STALE_SECONDS + 0.5)
            status = cluster.get_status()
        for flags in (active, paused):
            cluster.run_json("bench", mode="verify", quiet=True, **flags)
        cluster.run_json("fsck")
    trace = RequestTrace(trace_path)
    baseline = trace.select_interval(start_time - BASELINE_SECONDS, start_time - 0.5)
    during = trace.select_interval(start_time, end_time)
    stale = trace.select_interval(end_time + 0.5, end_time + 0.5 + STALE_SECONDS)
    return {
        "figures": {
            "moves_per_minute": round(60 * status["cutovers_total"] / (end_time - start_time)),
            "min_copies": status["min_copies"],
            "baseline_p99_ms": trace.get_percentiles(baseline, 99),
            "p99_ms": trace.get_percentiles(during, 99),
            "p99_ratio": trace.get_ratios(during, baseline),
            "p50_ratio": trace.get_ratios(during, baseline, 50),
            "storage_cores": [
                round((cpu_seconds[1] - cpu_seconds[0]) / BASELINE_SECONDS, 2),
                round((cpu_seconds[2] - cpu_seconds[1]) / (end_time - start_time), 2),
            ],
            "stale_p99_ratio": trace.get_ratios(stale, baseline),
        },
        "minimums": {"moves_per_minute": 250_000, "min_copies": 3},
        "maximums": {"p99_ratio": 1.25},
    }
