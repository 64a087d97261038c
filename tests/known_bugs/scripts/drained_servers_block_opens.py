"""Three of six servers are drained and stopped; the controllers restart. --control stops two."""

import subprocess
import time

from recovery_harness import CONTROLLER_NAMES, IS_CONTROL, Cluster, run_scenario


def run_restart():
    with Cluster(servers=6) as cluster:
        cluster.run_command("volume", "create", "scans", "--size", "1MiB")
        drained_names = cluster.storage_names[:2 if IS_CONTROL else 3]
        disk_ids = [disk for name in drained_names for disk in cluster.list_disk_ids(name)]
        cluster.run_command("disk", "drain", *disk_ids, "--wait")
        cluster.kill_processes(*drained_names)
        time.sleep(4)
        for name in CONTROLLER_NAMES:
            cluster.kill_processes(name)
            cluster.start_processes(name)
        time.sleep(3)
        uri = f"nbd://127.0.0.1:{cluster.base_port + 20}/scans"
        status = subprocess.run(["timeout", "15", "nbdinfo", "--size", uri]).returncode
        return status == 0, f"nbdinfo {status=} checks={cluster.list_check_codes()}"


run_scenario(run_restart)
