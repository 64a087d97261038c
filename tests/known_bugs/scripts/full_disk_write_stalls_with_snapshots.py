"""A write to a full disk must succeed or get ENOSPC promptly.

Snapshots make one extent of 32 MiB fill three disks. Three further disks have room for 32 MiB, but
not for the 224 MiB that the extent stores. --control leaves them out.
"""

import time

from evacuation_harness import Cluster, IS_CONTROL, log_message, require_condition, run_scenario

MAXIMUM_LATENCY = 5


def run_overwrites():
    with Cluster(servers=3, disks_per_server=1, disk_size="256MiB", extent_size="32MiB") as cluster:
        volume = cluster.create_volume("database", 32, "--stripe-width", 1)
        for number in range(7):
            require_condition(volume.write_all(), f"the volume is written: {volume.errors}")
            cluster.run_command("snapshot", "create", f"database/day-{number}")
        for index in range(0 if IS_CONTROL else 3):
            cluster.add_disk(f"storage-{index}", "--size", "128MiB")
        time.sleep(1)
        log_message(cluster.format_disks(), cluster.locate_block("database", 0))
        volume.write_blocks(0)
        volume.write_blocks(1)
        location = cluster.locate_block("database", 0)
        log_message(cluster.format_disks(), location, cluster.get_status())
        return (
            volume.maximum_latency < MAXIMUM_LATENCY,
            f"{volume.format_counts()} epoch={location.get('epoch')} {volume.errors}",
        )


run_scenario(run_overwrites)
