"""nbdinfo on a volume makes the gateway close the connection of a guest that has not written yet.

The guest uses the export name of `volume uri --program libvirt` without qemu's reconnect-delay, as
libvirt 9.0 starts it. `--control` omits nbdinfo.
"""

import json
import subprocess

from connector_harness import QemuIo, start_connector_cluster
from fault_cluster import IS_CONTROL, run_case


def check_product():
    with start_connector_cluster() as cluster:
        cluster.create_volume("scans")
        export_name = cluster.print_export_name("scans")
        host, port = cluster.get_gateway_address(0)
        image = {"driver": "raw", "file": {"driver": "nbd", "export": export_name, "server": {
            "type": "inet", "host": host, "port": str(port)}}}
        with QemuIo("json:" + json.dumps(image)) as guest:
            if not IS_CONTROL:
                subprocess.run(
                    ["nbdinfo", cluster.get_uri("scans")], check=True, capture_output=True
                )
            errors = [guest.run_request(command)
                      for command in ("write -P 1 0 64k", "write -P 2 0 64k", "read 0 64k")]
        return not any(errors), f"the guest's write, write and read returned {errors=}"


run_case(check_product)
