"""With no fault, a deep queue of a `client` certificate starves requests and evicts healthy disks.

Usage: busy_client_starves_and_evicts.py [--operator] [--control]
`evac bench` keeps 256 requests of 1 MiB in progress on `hdd` disks. Expected: no request fails or
takes 15 s, no extent moves, and min_copies stays 3. --operator uses the operator's certificate,
and --control 16 requests.
"""

import re
import subprocess
import sys
import time

from cluster_harness import log_message
from fault_cluster import IS_CONTROL, run_case
from tls_cluster import Cluster


def check_load():
    with Cluster(
        servers=8, disk_size="512MiB", extent_size="16MiB", threads=1, gateways=1, disk_model="hdd"
    ) as cluster:
        cluster.run_command("settings", "set", "--rebalancing", "off")
        cluster.issue_certificate("client", "hospital", "--volume", "scans")
        cluster.run_command("volume", "create", "scans", "--size", "64MiB")
        command = cluster.make_command(
            "bench",
            "--volume",
            "scans",
            "--request-size",
            "1MiB",
            "--duration",
            "35s",
            "--quiet",
            "--queue-depth",
            16 if IS_CONTROL else 256,
            identity=None if "--operator" in sys.argv else "hospital",
        )
        statuses = []
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as bench:
            while bench.poll() is None:
                time.sleep(1)
                statuses.append(cluster.get_json("status"))
            output = bench.stdout.read()
    log_message(output, {check["code"] for status in statuses for check in status["checks"]})
    stall_ms, error_count = map(float, re.search(r"stall (\S+) ms, errors (\d+)", output).groups())
    copy_count = min(status["min_copies"] for status in statuses)
    move_count = max(status["cutovers_total"] + status["moves_active"] for status in statuses)
    return (
        stall_ms < 15000 and not error_count and copy_count == 3 and not move_count,
        (
            f"longest_stall_ms={stall_ms:.0f} error_count={error_count:.0f} "
            f"move_count={move_count} min_copies={copy_count}"
        ),
    )


run_case(check_load)
