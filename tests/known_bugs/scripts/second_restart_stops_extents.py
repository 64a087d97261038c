"""Reads must resume by themselves when one server is dead and another has restarted.

The grace period is 10 s. --control omits the restart.
"""

import time

from fault_cluster import BLOCK_SIZE, IS_CONTROL, Cluster, read_data, run_case, write_data

DATA = b"A" * BLOCK_SIZE


def check_read():
    with Cluster("--servers", 6, "--disk-size", "64MiB", "--gateways", 1) as cluster:
        cluster.run_command("settings", "set", "--grace-period", "10s")
        cluster.run_command("volume", "create", "scans", "--size", "1MiB", "--stripe-width", 1)
        handle = cluster.connect_volume("scans")
        assert write_data(handle, DATA, 0) == "ok"
        disks = cluster.get_json("volume", "extents", "scans")[0]["disks"]
        dead, restarted, _ = (cluster.get_json("disk", "show", disk)["server"] for disk in disks)
        cluster.signal_process(dead)
        time.sleep(2)
        if not IS_CONTROL:
            cluster.signal_process(restarted)
            cluster.start_process(restarted)
        time.sleep(30)
        result = read_data(handle, BLOCK_SIZE, 0, 10)
        return result == DATA, f"after three grace periods, the read gave {result[:8]}"


run_case(check_read)
