"""With --garbage, the copies on a drive that corrupts every transfer are only drained.

Usage: lost_copies_on_flagged_disk_are_not_repaired.py [--rack] [--two] [--garbage] [--control]
A drive (two with --two) gets bad sectors and fails its writes, or, with --garbage, corrupts every
transfer. Evacuation is paused, or, with --rack, no other disk is in its rack. Within 30 s, and at
the latest after `disk fail`, `fsck` must find three copies. --control makes all its reads fail.
"""

import json
import sys
import time

from evacuation_harness import (
    Cluster,
    IS_CONTROL,
    log_message,
    require_condition,
    run_scenario,
    wait_until,
)


def check_repair():
    rack_count = 3 if "--rack" in sys.argv else 5
    with Cluster(servers=5, disks_per_server=1, racks=rack_count, grace_period="5s") as cluster:
        volume = cluster.create_volume("scans", 32)
        require_condition(volume.write_all(), "the volume is filled")
        time.sleep(2)
        disk_ids = cluster.get_disk_ids(server="storage-2")
        if "--two" in sys.argv:
            disk_ids = cluster.get_extents("scans")[0]["disks"][:2]
        if "--rack" not in sys.argv:
            cluster.run_command("evacuation", "pause")
        if IS_CONTROL:
            cluster.run_command("sim", "errors", *disk_ids, "--write-rate", 1, "--read-rate", 1)
        elif "--garbage" in sys.argv:
            cluster.run_command("sim", "errors", *disk_ids, "--corrupt-rate", 1)
        else:
            cluster.run_command("sim", "errors", *disk_ids, "--write-rate", 1)
            cluster.run_command("sim", "bad-sectors", *disk_ids, "--count", 200, "--delay", "0ms")

        def is_repaired():
            require_condition(volume.verify_all(), "the other copies are readable")
            return all(cluster.get_disk(disk_id)["extent_count"] == 0 for disk_id in disk_ids)

        if not wait_until(is_repaired, 20, 1):
            result = cluster.run_command("disk", "fail", *disk_ids, check=False)
            log_message("disk fail:", result.stderr.strip())
        wait_until(is_repaired, 10, 1)
        copy_count = json.loads(cluster.run_command("fsck", "--json", check=False).stdout)[
            "min_copies"
        ]
        status = cluster.get_status()
        log_message(status, cluster.format_disks())
        return (
            copy_count == 3,
            (
                f"fsck min_copies={copy_count}; status health={status['health']} "
                f"min_copies={status['min_copies']} "
                f"moves_active={status['moves_active']}"
            ),
        )


run_scenario(check_repair)
