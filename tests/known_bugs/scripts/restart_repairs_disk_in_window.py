"""A restart of the cluster, as in the upgrade, repairs the extents of a server under maintenance.

The grace period is ten minutes, the window lasts an hour, and no client writes. The control
restarts nothing.
"""

import signal
import time

from fault_cluster import MIB
from local_cluster import run_script, start_cluster


def run_scenario(arguments):
    with start_cluster(servers=5, grace_period="10m", disk_size="128MiB") as cluster:
        cluster.run("volume", "create", "scans", "--size", "32MiB")
        cluster.write_pattern("scans", 1, 0, 32 * MIB)
        time.sleep(2)
        extent_count = cluster.list_disks(server="storage-4")[0]["extent_count"]
        cluster.run("maintenance", "start", "--server", "storage-4")
        if arguments.control:
            cluster.kill_processes("storage-4", signal_number=signal.SIGTERM)
        else:
            cluster.stop_all()
            cluster.start_processes_except("storage-4")
        time.sleep(20)
        moved_count = extent_count - cluster.list_disks(server="storage-4")[0]["extent_count"]
        return moved_count > 0, (f"moved_count={moved_count} of extent_count={extent_count} within "
                                 f"20 s, with checks={cluster.list_check_codes()}")


run_script(run_scenario)
