"""A hard disk that is five to six times slower than the others stalls writes for seconds.

Usage: moderately_slow_disk_stalls_writes.py [--control]
Eight `hdd` disks serve 220 requests a second, and one takes 52 ms more for each. Expected: no
request fails or takes 4 s. --control adds 500 ms, which makes that disk an outlier.
"""

import json
import subprocess
import time

from fault_cluster import IS_CONTROL, run_case
from tls_cluster import Cluster


def check_load():
    with Cluster(servers=8, disks_per_server=1, disk_size="8GiB", extent_size="32MiB",
                 disk_model="hdd", compact_disks=True) as cluster:
        options = ["bench", "--volume-count=8", "--volume-size=1GiB", "--threads=2", "--quiet"]
        cluster.run_command("sim", "timing", "off")
        cluster.run_command(*options, "--mode=prefill", "--request-size=1MiB", "--queue-depth=2",
                            timeout=300)
        cluster.run_command("sim", "timing", "on")
        cluster.run_command("status", "--wait")
        command = cluster.make_command(*options, "--rate=220", "--duration=55s", "--json")
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as bench:
            time.sleep(5)
            latency = "500ms" if IS_CONTROL else "52ms"
            cluster.run_command("sim", "slow", "disk-1", "--latency", latency)
            report = json.load(bench.stdout)
    stall_ms = report["longest_stall_ms"]
    return (report["success"] and stall_ms < 4000,
            f"longest_stall_ms={stall_ms:.0f} error_count={report['errors']}")


run_case(check_load)
