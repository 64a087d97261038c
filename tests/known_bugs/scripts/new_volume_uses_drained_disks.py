"""All hard disks are drained after a move to SSDs. A new volume and a clone are placed on them.

--control: the drained disks are removed first.
"""

import time

from fault_cluster import MIB
from local_cluster import run_testbed_script, wait_until


def run_test(testbed, arguments):
    site = testbed.start_site(ssd_disks_per_server=1)
    site.create_filled_volume("scans", 16 * MIB)
    site.run("snapshot", "create", "scans/monday")
    site.run("volume", "set-class", "scans", "ssd")
    hard_disks = site.list_disk_ids(kind="hdd")
    site.run("disk", "drain", *hard_disks, "--wait")
    wait_until(
        lambda: all(disk["safe_to_pull"] for disk in site.list_disks(kind="hdd")), "safe_to_pull"
    )
    if arguments.control:
        site.run("disk", "remove", *hard_disks)
    # A refusal is correct too.
    site.run("volume", "create", "new", "--size", "8MiB", check=False)
    site.run("volume", "clone", "scans/monday", "clone", check=False)
    time.sleep(10)
    misplaced = {
        volume["name"]: sum(
            set(extent["disks"]) <= set(hard_disks)
            for extent in site.run_json("volume", "extents", volume["name"])
        )
        for volume in site.run_json("volume", "list")
    }
    status = site.get_status()
    return (
        any(misplaced.values()),
        (
            f"extents with all copies on the drained disks: {misplaced}; "
            f"extents_blocked={status['extents_blocked']} health={status['health']}"
        ),
    )


run_testbed_script(run_test)
