"""A volume whose writer has crashed must get a snapshot, also while one of its moves is paused.

--control pauses evacuation before the drain, so that no move is open.
"""

import time

from evacuation_harness import Cluster, MIB, log_message, run_scenario
from move_steps import pause_during_move


def run_snapshot():
    with Cluster(servers=4, disks_per_server=1, disk_size="128MiB", extent_size="32MiB") as cluster:
        cluster.run_command("volume", "create", "scans", "--size", "32MiB", "--stripe-width", 1)
        handle = cluster.connect_nbd("scans")
        handle.pwrite(b"\x5a" * 32 * MIB, 0)
        pause_during_move(cluster, "scans")
        cluster.kill_process("gateway-0")
        cluster.start_process("gateway-0")
        start_time = time.monotonic()
        result = cluster.run_command("snapshot", "create", "scans/monday", check=False)
        seconds, status = time.monotonic() - start_time, cluster.get_status()
        cluster.run_command("evacuation", "resume")
        log_message(
            "after `resume`:",
            cluster.run_command("snapshot", "create", "scans/tuesday", check=False).returncode,
        )
        return (
            result.returncode == 0,
            (
                f"returncode={result.returncode} seconds={seconds:.0f} {result.stderr.strip()!r} "
                f"{status}"
            ),
        )


run_scenario(run_snapshot)
