"""Overfull disks must shed extents to new, empty disks while evacuation is paused.

--control does not pause evacuation.
"""

from evacuation_harness import Cluster, IS_CONTROL, require_condition, run_scenario, wait_until
from move_steps import check_relief_of_disks


def run_making_room():
    with Cluster(servers=3, disks_per_server=1, disk_size="128MiB") as cluster:
        volume = cluster.create_volume("scans", 110)
        require_condition(volume.write_all(), "the volume is filled")
        disk_ids = cluster.get_disk_ids()
        require_condition(
            wait_until(lambda: min(map(cluster.get_fill_level, disk_ids)) > 0.85, 10),
            "the disks are overfull",
        )
        if not IS_CONTROL:
            cluster.run_command("evacuation", "pause")
        return check_relief_of_disks(cluster, disk_ids, timeout=45)


run_scenario(run_making_room)
