"""Two clusters back up their own volume `scans` to one directory, and every backup is a full one.

In the control the volumes have different names.
"""

import json
import os
import time

from fault_cluster import BLOCK_SIZE, MIB
from local_cluster import run_testbed_script


def run_test(testbed, arguments):
    sites = [(testbed.start_site(), "scans"),
             (testbed.start_site(), "images" if arguments.control else "scans")]
    for site, name in sites:
        site.create_filled_volume(name, 4 * MIB)
    copied_sizes = []
    for day in range(3):
        for site, name in sites:
            site.write_data(name, 0, os.urandom(BLOCK_SIZE))
            time.sleep(1.1)
            site.run("snapshot", "create", f"{name}/day-{day}")
            result = site.print_command("backup", "create", f"{name}/day-{day}", "--json",
                                        "--directory", testbed.directory / "backups")
            copied_sizes.append(json.loads(result.stdout)["copied_bytes"])
    return (max(copied_sizes[2:]) > BLOCK_SIZE,
            f"copied_bytes={copied_sizes[2:]} for changes of {BLOCK_SIZE} bytes")


run_testbed_script(run_test)
