"""The synchronization of a server that is very short of CPU time must not make it go offline.

The server misses writes to about 750 extents. After its restart, SIGSTOP and SIGCONT limit it to
about 1% of a core. --control waits for the end of the synchronization first.
"""

import os
import signal
import time

from fault_cluster import IS_CONTROL, MIB, Cluster, run_case, write_data

SERVER = "storage-0"
VOLUME_SIZE = 256 * MIB


def throttle_process(pid, duration):
    deadline = time.monotonic() + duration
    while time.monotonic() < deadline:
        os.kill(pid, signal.SIGSTOP)
        time.sleep(0.15)
        os.kill(pid, signal.SIGCONT)
        time.sleep(0.001)


def count_offline_events(cluster):
    return sum(
        cluster.read_log(name).count(f"server={SERVER} sends no heartbeat")
        for name in cluster.list_names("controller")
    )


def check_restart():
    options = ["--threads", 1, "--disk-size", "96MiB", "--extent-size", "256KiB"]
    with Cluster("--servers", 4, "--disks-per-server", 5, *options) as cluster:
        cluster.run_command("settings", "set", "--rebalancing", "off", "--grace-period", "10m")
        cluster.run_command("volume", "create", "scans", "--size", VOLUME_SIZE)
        handle = cluster.connect_volume("scans")
        cluster.signal_process(SERVER)
        for offset in range(0, VOLUME_SIZE, MIB):
            assert write_data(handle, b"A" * MIB, offset) == "ok"
        cluster.start_process(SERVER)
        if IS_CONTROL:
            time.sleep(10)
        initial_count = count_offline_events(cluster)
        throttle_process(cluster.get_processes()[SERVER]["pid"], 20)
        event_count = count_offline_events(cluster) - initial_count
        return event_count == 0, f"offline_event_count={event_count}"


run_case(check_restart)
