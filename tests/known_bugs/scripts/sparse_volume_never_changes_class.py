"""`volume set-class` must move a thin volume of 8 MiB of data to SSDs that have 420 MiB of room
each.

The volume has extents of 1 GiB, the default outside local clusters. --control uses extents of 256
MiB.
"""

from evacuation_harness import (Cluster, IS_CONTROL, log_message, require_condition, run_scenario,
                                wait_until)


def run_class_change():
    with Cluster(
        servers=3, disks_per_server=1, ssd_disks_per_server=1, disk_size="512MiB", disk_model="hdd"
    ) as cluster:
        volume = cluster.create_volume(
            "index", 4096, "--class", "hdd", "--extent-size", "256MiB" if IS_CONTROL else "1GiB"
        )
        require_condition(
            all(volume.write_blocks(index * 8192, 16) for index in range(8)),
            "the volume is written",
        )
        cluster.run_command("volume", "set-class", "index", "ssd")

        def count_copies():
            return sum(disk["extent_count"] for disk in cluster.get_disks(kind="hdd"))

        has_moved = wait_until(lambda: count_copies() == 0, 40)
        log_message(cluster.run_command("status").stdout)
        return (
            has_moved,
            f"has_moved={has_moved} copies_on_hard_disks={count_copies()} {cluster.get_status()}",
        )


run_scenario(run_class_change)
