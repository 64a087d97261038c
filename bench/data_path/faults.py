"""Measures what clients see when one server or disk stops answering."""

import json
import os
import signal
import threading
from collections.abc import Callable

from harness.bench_cluster import BenchCluster
from harness.testbed import Testbed, print_figures, run_load
from drain import LOAD_RATE

FAULT_DELAY_SECONDS = 1


def measure_fault(name: str, cluster: BenchCluster, testbed: Testbed,
                  inject_fault: Callable[[], object]) -> None:
    timer = threading.Timer(FAULT_DELAY_SECONDS, inject_fault)
    timer.start()
    report = run_load(cluster, testbed, rate=LOAD_RATE, queue_depth=4096, interval="100ms")
    timer.join()
    # The first requests also wait for connections and for the volumes to be attached.
    report_path = cluster.directory / "load.json"
    report_path.write_text(json.dumps(report))
    report = cluster.run_json("bench", "merge", report_path,
                              f"--from={report['start_time'] + FAULT_DELAY_SECONDS / 2:.3f}")
    print_figures(name, write_p999=report["writes"]["p999_ms"], stall=report["longest_stall_ms"])


def measure_faults(name: str, cluster: BenchCluster, testbed: Testbed) -> None:
    """Prints milliseconds, without a fault and for a slow disk, a paused and a killed server."""
    measure_fault(f"{name}.none", cluster, testbed, lambda: None)
    measure_fault(f"{name}.slow", cluster, testbed,
                  lambda: cluster.run("sim", "slow", "disk-1", "--latency=30ms"))
    cluster.run("sim", "heal", "disk-1")

    storage = [process for process in cluster.list_processes()
               if process["role"] == "storage"]
    paused_pid, killed_pid = storage[-1]["pid"], storage[-2]["pid"]
    measure_fault(f"{name}.stop", cluster, testbed, lambda: os.kill(paused_pid, signal.SIGSTOP))
    os.kill(paused_pid, signal.SIGCONT)
    cluster.wait_until_replicated()
    measure_fault(f"{name}.kill", cluster, testbed, lambda: os.kill(killed_pid, signal.SIGKILL))
    cluster.run("cluster", "up")
    cluster.wait_until_replicated()
