"""An idle polled owner must keep its volume when all controllers restart.

70 s after the restart, another host writes twice. --control omits the restart.
"""

import time

from fault_cluster import IS_CONTROL, Cluster, run_case, write_data
from library_harness import LibraryClient


def check_ownership():
    with Cluster("--servers", 3, "--disk-size", "64MiB", "--gateways", 1) as cluster:
        cluster.run_command("volume", "create", "scans", "--size", "4MiB")
        volume = LibraryClient(cluster.directory, is_polled=True).open_volume("scans")
        volume.write_bytes(0, b"scan")
        for name in [] if IS_CONTROL else cluster.list_names("controller"):
            cluster.signal_process(name)
            cluster.start_process(name)
        time.sleep(70)
        results = [
            write_data(cluster.connect_volume("scans", 0, "127.0.0.2"), b"next", 0)
            for _ in range(2)
        ]
        return "ok" not in results, f"another host got {results}"


run_case(check_ownership)
