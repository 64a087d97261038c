"""The controllers must stop working for 100 `evac volume show` commands that were killed after 3 s.

The volume has 8,192 extents. The control starts no command.
"""

import os
import time
from pathlib import Path

from local_cluster import run_script, start_cluster

MEASUREMENT_SECONDS = 5


def measure_cpu_seconds(pids):
    def get_cpu_ticks():
        return sum(int(field) for pid in pids for field
                   in Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[11:13])

    start_ticks = get_cpu_ticks()
    time.sleep(MEASUREMENT_SECONDS)
    return (get_cpu_ticks() - start_ticks) / os.sysconf("SC_CLK_TCK")


def run_scenario(arguments):
    with start_cluster(servers=4, disk_size="1GiB", extent_size="64KiB") as cluster:
        cluster.run("volume", "create", "scans", "--size", "512MiB")
        cluster.wait_until_healthy()
        pids = cluster.get_pids("controller").values()
        # The controllers share one core, so that the result does not depend on the core count.
        for pid in pids:
            for task in os.listdir(f"/proc/{pid}/task"):
                os.sched_setaffinity(int(task), [min(os.sched_getaffinity(0))])
        idle_seconds = measure_cpu_seconds(pids)
        commands = [cluster.spawn_command("volume", "show", "scans")
                    for _ in range(0 if arguments.control else 100)]
        time.sleep(3)
        for command in commands:
            command.kill()
        time.sleep(3)
        later_seconds = measure_cpu_seconds(pids)
        return later_seconds > 2 * idle_seconds + 0.5, (
            f"CPU time of the controllers in {MEASUREMENT_SECONDS} s: {idle_seconds=} "
            f"{later_seconds=}")


run_script(run_scenario)
