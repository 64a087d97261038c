"""`volume show` counts `used_bytes` on a copy that is still catching up after an outage.

Usage: used_bytes_from_outdated_copy.py [--control]   (--control writes the data before the outage)
"""

import subprocess
import time

from cluster_harness import Cluster, IS_CONTROL, MIB, run_case


def run_test():
    with Cluster(grace_period="10m") as cluster:
        cluster.run_command("volume", "create", "scans", "--size", "32MiB")
        server = cluster.get_disks()["disk-1"]["server"]
        if IS_CONTROL:
            cluster.write_volume("scans", 512, 1)
        cluster.run_command("sim", "slow", "disk-1", "--latency", "50ms")
        cluster.kill_processes(server)
        if not IS_CONTROL:
            cluster.write_volume("scans", 512, 1)
        start = subprocess.Popen(
            cluster.make_command("cluster", "start", server), stdout=subprocess.DEVNULL
        )
        samples, end_time = [], time.monotonic() + 15
        while time.monotonic() < end_time:
            volume = cluster.get_json("volume", "show", "scans")
            if volume["unreachable_extents"] == 0:
                samples.append(volume["used_bytes"])
            time.sleep(0.05)
        start.wait()
        return (
            set(samples) == {32 * MIB},
            f"32 MiB are written; the lowest used_bytes is {min(samples) / MIB} MiB",
        )


run_case(run_test)
