"""Empty SSDs make `evac status` report room for a storm, and the drain of one hard disk is then
blocked.

--control: the same hard disks and data without SSDs.
"""

import time

from fault_cluster import MIB
from local_cluster import poll_until, run_testbed_script


def run_test(testbed, arguments):
    site = testbed.start_site(
        servers=5, disk_size="128MiB", ssd_disks_per_server=0 if arguments.control else 1
    )
    site.create_filled_volume("scans", 150 * MIB)
    time.sleep(8)
    status = site.get_status()
    has_room = status["capacity"]["can_absorb_storm"]
    checks = [check["code"] for check in status["checks"]]
    site.run("disk", "drain", site.list_disk_ids(kind="hdd")[0])
    is_drained = poll_until(lambda: site.list_disks(state="drained"), 25, 0.5)
    return (
        has_room and "no_room_for_storm" not in checks and not is_drained,
        (
            f"can_absorb_storm={has_room} checks={checks}; then"
            f" is_drained={bool(is_drained)} extents_blocked={site.get_status()['extents_blocked']}"
        ),
    )


run_testbed_script(run_test)
