"""Measures the drain of one server's disks."""

import signal
import subprocess
import time

from harness.bench_cluster import BenchCluster
from harness.cluster import BLOCK_SIZE
from harness.polling import wait_until
from harness.programs import format_flags
from harness.testbed import Testbed

LOAD_RATE = 5000
BASELINE_SECONDS = 4


def drain_server(cluster: BenchCluster) -> tuple[float, float, float]:
    """Drains the fullest server. Returns the start time, the end time and the rate in MB/s."""
    disks = cluster.list_disks()
    server = max(disks, key=lambda disk: int(disk["used_bytes"]))["server"]
    disk_ids = [disk["id"] for disk in disks if disk["server"] == server]
    moved_before = cluster.get_status()["blocks_moved_total"]
    start_time = time.time()
    cluster.run("disk", "drain", "--wait", *disk_ids)
    end_time = time.time()
    wait_until(lambda: not cluster.get_status()["moves_active"], "moves_active=0")
    moved_bytes = (cluster.get_status()["blocks_moved_total"] - moved_before) * BLOCK_SIZE
    cluster.run("disk", "undrain", *disk_ids)
    return start_time, end_time, moved_bytes / 1e6 / (end_time - start_time)


def measure_idle_drain(cluster: BenchCluster) -> dict[str, float]:
    return {"mb_s": drain_server(cluster)[2]}


def compute_p99_ms(
    cluster: BenchCluster, report_path: str, start_time: float, end_time: float
) -> float:
    """Returns the p99 of the reads and writes of a time window together."""
    report = cluster.run_json("bench", "merge", report_path, f"--from={start_time:.3f}",
                              f"--to={end_time:.3f}")
    buckets = sorted(report["reads"]["histogram_us"] + report["writes"]["histogram_us"])
    remaining_count = 0.99 * sum(count for _, count in buckets)
    for upper_bound_us, count in buckets:
        remaining_count -= count
        if remaining_count <= 0:
            return float(upper_bound_us) / 1000
    raise ValueError(f"no request completed from start_time={start_time} to end_time={end_time}")


def measure_loaded_drain(cluster: BenchCluster, testbed: Testbed, ratio: float) -> dict[str, float]:
    """Drains under the open-loop mix, with `ratio` as the latency ratio."""
    cluster.run("settings", "set", f"--latency-ratio={ratio}")
    flags = format_flags(volume_count=testbed.volume_count, rate=LOAD_RATE, duration="10m",
                         interval="100ms")
    command = cluster.make_command("bench", "--quiet", "--prefilled", "--json", *flags)
    report_path = cluster.directory / "load.json"
    with report_path.open("w") as report, subprocess.Popen(command, stdout=report) as load:
        try:
            time.sleep(BASELINE_SECONDS + 1)
            start_time, end_time, rate = drain_server(cluster)
        finally:
            load.send_signal(signal.SIGINT)
    if load.returncode != 0:
        raise RuntimeError(f"the load exited with status={load.returncode} during the drain")
    before = compute_p99_ms(cluster, str(report_path), start_time - BASELINE_SECONDS, start_time)
    during = compute_p99_ms(cluster, str(report_path), start_time, end_time)
    return {"mb_s": rate, "p99_before": before, "p99": during}
