"""A disk that is dead when its server starts becomes `failed` without an event.

Usage: failed_at_start_has_no_event.py [--control]   (--control lets it die while the server runs)
"""

import os
import time

from cluster_harness import Cluster, IS_CONTROL, run_case


def run_test():
    with Cluster() as cluster:
        disk = cluster.get_disks()["disk-1"]
        if IS_CONTROL:
            cluster.run_command("sim", "fail", "disk-1")
        else:
            cluster.kill_processes(disk["server"])
            os.truncate(disk["path"], 0)
            cluster.start_process(disk["server"])
        cluster.wait_for_state(["disk-1"], "failed")
        time.sleep(3)
        events = cluster.run_command("events", "--disk", "disk-1").stdout
        kinds = [line.split()[1] for line in events.splitlines()[1:]]
        return "failed" in kinds or "lost" in kinds, f"disk-1 is failed; its events are {kinds}"


run_case(run_test)
