"""A nearly new SATA SSD whose attribute 230 counts the wear upwards is reported as 99% worn.

smartctl's drive database names that attribute Media_Wearout_Indicator for WD's SATA SSDs. A stub
prints the report for a loop device.
--control: the attribute 233 of that name, which counts downwards.
"""

import json
import os
import subprocess
import time

from fault_cluster import MIB
from local_cluster import run_testbed_script, wait_until


def run_test(testbed, arguments):
    attribute_id, value = (233, 99) if arguments.control else (230, 1)
    report = {
        "smartctl": {"version": [7, 3]},
        "model_name": "WDC WDS200T2B0A-00SM50",
        "smart_status": {"passed": True},
        "ata_smart_attributes": {
            "table": [
                {"id": 5, "name": "Reallocated_Sector_Ct", "value": 100, "raw": {"value": 0}},
                {
                    "id": attribute_id,
                    "name": "Media_Wearout_Indicator",
                    "value": value,
                    "raw": {"value": 0},
                },
            ]
        },
    }
    stub = testbed.directory / "smartctl"
    stub.write_text(f"#!/bin/sh\necho '{json.dumps(report)}'\n")
    stub.chmod(0o755)
    os.environ["PATH"] = f"{testbed.directory}:{os.environ['PATH']}"
    site = testbed.start_site()
    image = testbed.directory / "flash.img"
    image.write_bytes(bytes(64 * MIB))
    device = subprocess.run(
        ["losetup", "--find", "--show", image], capture_output=True, text=True, check=True
    ).stdout.strip()
    try:
        site.run("flash", "add", "--server", "storage-0", "--path", device)
        wait_until(
            lambda: site.run_json("flash", "list")[0]["state"] == "active", "active flash device"
        )
        time.sleep(8)
        wear_percent, checks = (
            site.run_json("flash", "list")[0]["wear_percent"],
            site.list_check_codes(),
        )
    finally:
        site.run("cluster", "down", check=False)
        subprocess.run(["losetup", "--detach", device], check=True)
    return (
        "flash_worn" in checks,
        f"1% of the endurance is used: wear_percent={wear_percent} checks={checks}",
    )


run_testbed_script(run_test)
