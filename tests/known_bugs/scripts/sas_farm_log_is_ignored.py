"""The FARM log of a SAS drive has 5,000 reallocated sectors and 500 unrecoverable reads, and the
drive is not flagged.

The field names are those of `scsiPrintFarmLog` in smartmontools 7.4 and 7.5; the values are
invented.
--control: the same counts under the names of `ataPrintFarmLog`.
"""

import json
import subprocess

from fault_cluster import EVAC_BINARY
from local_cluster import run_testbed_script

SAS_LOG = {
    "error_statistics": {"unrecoverable_read_errors": 500, "unrecoverable_write_errors": 0},
    "head_information": {
        "number_of_reallocated_sectors_0": 5000,
        "number_of_reallocated_sectors_1": 0,
    },
}
ATA_LOG = {
    "page_3_error_statistics": {
        "number_of_unrecoverable_read_errors": 500,
        "number_of_unrecoverable_write_errors": 0,
        "number_of_reallocated_sectors": 5000,
    }
}


def run_test(testbed, arguments):
    path = testbed.directory / "report.json"
    path.write_text(
        json.dumps(
            {
                "smartctl": {"version": [7, 4]},
                "serial_number": "A",
                "smart_status": {"passed": True},
                "scsi_grown_defect_list": 0,
                "seagate_farm_log": ATA_LOG if arguments.control else SAS_LOG,
            }
        )
    )
    (score,) = json.loads(
        subprocess.run(
            [EVAC_BINARY, "health", "score", path, "--json"], capture_output=True, check=True
        ).stdout
    )
    return not score["flagged"], f"flagged={score['flagged']} risk={score['risk']:.2f}"


run_testbed_script(run_test)
