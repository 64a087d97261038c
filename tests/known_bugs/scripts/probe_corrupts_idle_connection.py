"""The gateway sends bytes of a reply on a connection without a request, whose clean close then
fails.

A client has two connections. nbdinfo opens the volume through the other gateway before the client's
first write. `--control` omits nbdinfo.
"""

import subprocess
import time

import nbd

from connector_harness import make_block, start_connector_cluster
from fault_cluster import IS_CONTROL, run_case


def check_product():
    with start_connector_cluster() as cluster:
        cluster.create_volume("scans")
        writing, idle = cluster.connect("scans"), cluster.connect("scans")
        if not IS_CONTROL:
            subprocess.run(
                ["nbdinfo", cluster.get_uri("scans", 1)], check=True, capture_output=True
            )
        time.sleep(3)
        writing.pwrite(make_block(1), 0)
        writing.shutdown()
        try:
            idle.shutdown()
        except nbd.Error as error:
            return False, f"the close of the idle connection failed: {error.string}"
        return True, "both connections closed cleanly"


run_case(check_product)
