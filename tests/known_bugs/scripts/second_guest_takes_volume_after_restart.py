"""After a restart of its gateway, a connected guest that has written loses its volume to a second
session of the same host, which should only be able to read.

The guest has reconnected for a read, and `volume show` lists its connection.
--mode=outage: instead, all controllers stop afterwards, and the guest's next write hangs.
`--control` omits the restart.
"""

import time

from connector_harness import QemuIo, get_option, start_connector_cluster
from fault_cluster import IS_CONTROL, run_case


def check_product():
    with start_connector_cluster() as cluster:
        cluster.create_volume("scans")
        with QemuIo(cluster.print_qemu_image("scans")) as guest:
            if error := guest.run_request("write -P 1 0 64k"):
                raise RuntimeError(f"the first write returned {error=}")
            if not IS_CONTROL:
                cluster.restart_process("gateway-0")
            if error := guest.run_request("read -P 1 0 64k"):
                raise RuntimeError(f"the read returned {error=}")
            time.sleep(5)
            if not cluster.show_volume("scans")["connections"]:
                raise RuntimeError("the guest is not listed as connected")
            if get_option("mode", "second") == "outage":
                cluster.kill_processes(*cluster.get_pids("controller"))
                try:
                    error = guest.run_request("write -P 3 0 64k", timeout=20)
                except TimeoutError:
                    error = "no reply within 20 s"
                return not error, f"without controllers the guest's write returned {error=}"
            with QemuIo(cluster.print_qemu_image("scans")) as second_guest:
                second_error = second_guest.run_request("write -P 2 0 64k")
                guest_error = guest.run_request("write -P 3 0 64k")
        return bool(second_error) and not guest_error, f"{second_error=} {guest_error=}"


run_case(check_product)
