"""A server starts without a dead disk, which is then failed, repaired and removed. SIGTERM follows.

The control restarts the server after the removal.
"""

import os
import signal
import time

from fault_cluster import MIB
from local_cluster import run_script, start_cluster


def run_scenario(arguments):
    with start_cluster(
        servers=3, disks_per_server=3, disk_model="hdd", disk_size="128MiB"
    ) as cluster:
        cluster.run("volume", "create", "scans", "--size", "8MiB")
        cluster.write_pattern("scans", 1, 0, 8 * MIB)
        disk = cluster.list_disks(server="storage-0")[0]
        cluster.kill_processes("storage-0", signal_number=signal.SIGTERM)
        os.truncate(disk["path"], 0)
        os.truncate(disk["path"], 128 * MIB)
        cluster.start_processes("storage-0")
        time.sleep(3)
        cluster.run("disk", "wait", disk["id"])
        cluster.run("disk", "remove", disk["id"])
        if arguments.control:
            cluster.kill_processes("storage-0")
            cluster.start_processes("storage-0")
        time.sleep(10)
        offset = len(cluster.read_log("storage-0"))
        cluster.kill_processes("storage-0", signal_number=signal.SIGTERM)
        lines = [line for line in cluster.read_log("storage-0")[offset:].splitlines()
                 if "still needs the write log" in line]
        return bool(lines), f"messages={lines}"


run_script(run_scenario)
