"""The hard disks of three racks are retired as the guide says: `volume set-class ssd`, and then a
drain.

The SSDs are in two racks, and have room. The drain must end. --control waits for the class change
first.
"""

from evacuation_harness import (Cluster, IS_CONTROL, log_message, require_condition, run_scenario,
                                wait_until)


def run_retirement():
    with Cluster(
        servers=6, racks=3, disks_per_server=1, ssd_disks_per_server=1, disk_model="hdd"
    ) as cluster:
        removed_ids = cluster.get_disk_ids(kind="ssd", rack="rack-2")
        cluster.run_command("disk", "drain", *removed_ids, "--wait")
        cluster.run_command("disk", "remove", *removed_ids)
        volume = cluster.create_volume("scans", 32, "--class", "hdd")
        require_condition(volume.write_all(), "the volume is filled")
        hard_disk_ids = cluster.get_disk_ids(kind="hdd")

        def count_copies():
            return sum(disk["extent_count"] for disk in cluster.get_disks(kind="hdd"))

        cluster.run_command("volume", "set-class", "scans", "ssd")
        if IS_CONTROL:
            require_condition(wait_until(lambda: count_copies() == 0, 60), "the class change ends")
        cluster.run_command("disk", "drain", *hard_disk_ids)
        is_drained = wait_until(lambda: cluster.is_drained(*hard_disk_ids), 45, 1)
        log_message(cluster.run_command("status").stdout)
        return (
            is_drained and volume.verify_all(),
            (
                f"is_drained={is_drained} copies_on_hard_disks={count_copies()} "
                f"{cluster.get_status()} {cluster.format_disks()}"
            ),
        )


run_scenario(run_retirement)
