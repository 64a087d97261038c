"""Overfull disks must shed extents to new, empty disks, also beside a large thin volume that is
still unwritten.

--control leaves the unwritten volume out.
"""

from evacuation_harness import Cluster, IS_CONTROL, require_condition, run_scenario, wait_until
from move_steps import check_relief_of_disks


def run_making_room():
    with Cluster(servers=3, disks_per_server=1, disk_size="512MiB", extent_size="4MiB") as cluster:
        if not IS_CONTROL:
            cluster.run_command("volume", "create", "unwritten", "--size", "32GiB")
        volume = cluster.create_volume("scans", 448)
        require_condition(volume.write_all(), "the volume is filled")
        disk_ids = cluster.get_disk_ids()
        require_condition(
            wait_until(lambda: min(map(cluster.get_fill_level, disk_ids)) > 0.87, 10),
            "the disks are overfull",
        )
        return check_relief_of_disks(cluster, disk_ids, timeout=90)


run_scenario(run_making_room)
