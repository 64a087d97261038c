"""`set-class` accepts a volume that exceeds all SSDs, and fills them. Another volume then gets
ENOSPC.

--control: no `set-class`.
"""

import os
import time

import nbd

from fault_cluster import MIB
from local_cluster import run_testbed_script


def run_test(testbed, arguments):
    site = testbed.start_site(disks_per_server=2, ssd_disks_per_server=1)
    site.run("volume", "create", "index", "--size", "64MiB", "--class", "ssd")
    site.create_filled_volume("scans", 280 * MIB)
    if not arguments.control:
        result = site.run("volume", "set-class", "scans", "ssd", check=False)
        if result.returncode != 0 or "warning" in result.stderr:
            return False, f"set-class says: {result.stderr.strip()}"
    cutover_count = None
    while cutover_count != (cutover_count := site.get_status()["cutovers_total"]):
        time.sleep(6)
    health = site.get_status()["health"]
    handle = site.connect("index")
    for index in range(64):
        try:
            handle.pwrite(os.urandom(MIB), index * MIB)
        except nbd.Error as error:
            return (
                True,
                (
                    f"with health={health}, volume 'index' got {error.errno} after {index} of 64"
                    f" MiB; cutovers_total={cutover_count}"
                ),
            )
    return False, "volume 'index' was written in full"


run_testbed_script(run_test)
