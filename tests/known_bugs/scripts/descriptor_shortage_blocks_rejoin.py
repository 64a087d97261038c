"""After one etcd member has briefly lacked descriptors, another one cannot rejoin.

The first member accepts no further TLS connection on its peer port, although `health` is ok.
Expected: a restarted member rejoins, or `health` has reported the first member before the restart.
Usage: descriptor_shortage_blocks_rejoin.py [--control]     (--control: the limit is not lowered)
"""

import re
import resource
import socket
import time

from platform_harness import BASE_PORT, Cluster, IS_CONTROL, log_message, run_case, wait_until


def run_test():
    with Cluster(servers=3) as cluster:
        cluster.run_command("status", "--wait", "--timeout", "30s")
        time.sleep(3)
        pid = cluster.get_pids()["etcd-0"]
        limits = resource.prlimit(pid, resource.RLIMIT_NOFILE)
        if not IS_CONTROL:
            resource.prlimit(pid, resource.RLIMIT_NOFILE, (8, limits[1]))
        # Stands for the probe with which the other members connect every 5 s.
        with socket.create_connection(("127.0.0.1", BASE_PORT + 1)):
            time.sleep(1)
        resource.prlimit(pid, resource.RLIMIT_NOFILE, limits)
        time.sleep(15)
        if (status := cluster.get_status())["health"] != "ok":
            return True, f"the fault is reported: checks={status['checks']}"
        cluster.restart_process("etcd-1")
        time.sleep(3)
        has_rejoined = wait_until(
            lambda: all(process["up"] for process in cluster.get_json("process", "list")), 60, 1
        )
        log_message(*re.findall("etcd is not started.*", cluster.read_log("etcd-1"))[-1:])
        return (
            has_rejoined,
            f"health was ok before the restart; has_rejoined={has_rejoined} within 60 s",
        )


run_case(run_test)
