"""A qemu with queued writes is killed, and its restart on the same host gets EPERM for good.

The gateway has stopped reading the connection, so the FIN waits behind unsent data.
--mode=outage: two storage servers are paused. --mode=limit: the volume has a bandwidth limit.
`--control` queues 16 MiB instead of 128 MiB.
"""

import signal
import time

from connector_harness import QemuIo, get_option, start_connector_cluster
from fault_cluster import IS_CONTROL, run_case

MODE = get_option("mode", "outage")
WRITE_COUNT = 2 if IS_CONTROL else 16


def check_product():
    with start_connector_cluster(servers=3, disk_size="512MiB") as cluster:
        cluster.create_volume("scans", "256MiB")
        if MODE == "limit":
            cluster.run("volume", "limit", "scans", "--bandwidth", "1MiB")
        with QemuIo(cluster.print_qemu_image("scans")) as guest:
            if error := guest.run_request("write -P 1 0 64k"):
                raise RuntimeError(f"the first write returned {error=}")
            if MODE == "outage":
                cluster.signal_processes("storage-0", "storage-1", signal_number=signal.SIGSTOP)
            for index in range(WRITE_COUNT):
                guest.send_line(f"aio_write -q -P 2 {8 * index}M 8M")
                time.sleep(0.1)
            time.sleep(0.5)
        time.sleep(1)
        with QemuIo(cluster.print_qemu_image("scans"), is_read_awaited=False) as restarted:
            time.sleep(6)
            if MODE == "outage":
                cluster.signal_processes("storage-0", "storage-1", signal_number=signal.SIGCONT)
            else:
                cluster.run("volume", "limit", "scans", "--bandwidth", "0")
            time.sleep(10)
            connections = cluster.show_volume("scans")["connections"]
            error = restarted.run_request("write -P 3 0 64k")
        return not error, (f"10 s after the end of the {MODE}, with {len(connections)} connection, "
                           f"the restarted guest's write returned {error=}")


run_case(check_product)
