"""A server that pauses for 300 ms of every second must not lose over a quarter of its extents.

The pauses last for 20 s under a write load, and are below every timeout of the controllers. The
control has none.
"""

import signal
import time

from local_cluster import run_script, start_cluster

PAUSE_COUNT = 20


def run_scenario(arguments):
    with start_cluster(servers=6, extent_size="64KiB") as cluster:
        cluster.run("settings", "set", "--rebalancing", "off")
        cluster.run("volume", "create", "scans", "--size", "32MiB")
        load = cluster.spawn_command("bench", "--quiet", "--volume", "scans", "--pattern=uniform",
                                     "--read-share=0", "--rate=300", "--duration=10m")
        try:
            time.sleep(5)
            initial_count = cluster.list_disks(server="storage-0")[0]["extent_count"]
            for _ in range(0 if arguments.control else PAUSE_COUNT):
                cluster.signal_processes("storage-0", signal_number=signal.SIGSTOP)
                time.sleep(0.3)
                cluster.signal_processes("storage-0", signal_number=signal.SIGCONT)
                time.sleep(0.7)
            time.sleep(5)
            final_count = cluster.list_disks(server="storage-0")[0]["extent_count"]
        finally:
            load.kill()
        return final_count < 0.75 * initial_count, f"extents: {initial_count=} {final_count=}"


run_script(run_scenario)
