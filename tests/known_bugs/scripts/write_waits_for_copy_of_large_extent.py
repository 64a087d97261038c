"""A write to an extent on two full disks must succeed, or get ENOSPC, within the default
io_timeout.

The extent has 4 GiB on `nearline` disks, and empty disks have just been added. --control gives the
second disk room, so that only one member is full.
"""

import time

from evacuation_harness import Cluster, IS_CONTROL, Volume, log_message, run_scenario


def run_write():
    with Cluster(
        servers=3, disks_per_server=1, disk_size="4GiB", disk_model="nearline", compact_disks=True
    ) as cluster:
        for server in ("storage-1", "storage-2")[0 if IS_CONTROL else 1:]:
            cluster.run_command("disk", "drain", *cluster.get_disk_ids(server=server))
            cluster.add_disk(server, "--size", "16GiB")
        cluster.run_command("sim", "timing", "off")
        cluster.run_command(
            "volume",
            "create",
            "scans",
            "--size",
            "3584MiB",
            "--extent-size",
            "4GiB",
            "--stripe-width",
            1,
        )
        cluster.run_command(
            "bench", "--volume", "scans", "--quiet", "--mode", "prefill", "--request-size", "1MiB"
        )
        cluster.run_command("volume", "grow", "scans", "--size", "4GiB")
        cluster.run_command("sim", "timing", "on")
        for index in range(1 if IS_CONTROL else 2):
            cluster.add_disk(f"storage-{index}", "--size", "16GiB")
        time.sleep(1)
        log_message(cluster.format_disks(), cluster.get_extents("scans"))
        volume = Volume(cluster, "scans")
        volume.write_blocks(volume.block_count - 1)
        log_message(cluster.format_disks(), cluster.get_extents("scans"))
        has_timed_out = any("UNAVAILABLE" in error for error in volume.errors)
        return not has_timed_out, f"{volume.format_counts()} {volume.errors}"


run_scenario(run_write)
