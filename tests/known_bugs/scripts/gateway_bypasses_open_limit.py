"""Through a gateway, a client name exceeds its 200 opens a second for each controller.

The control opens the volume directly at the controllers.
"""

import multiprocessing
import time

import nbd

from fault_cluster import IS_CONTROL, run_case
from rpc_client import RpcConnection
from tls_cluster import Cluster

OPEN_VOLUME_METHOD = 200
DURATION = 20
PROCESS_COUNT = 12


def count_opens(cluster, index):
    deadline = time.monotonic() + DURATION
    open_count = 0
    if IS_CONTROL:
        connection = RpcConnection(cluster, cluster.base_port + 10 + index % 3, "acme-host")
        while time.monotonic() < deadline:
            open_count += connection.call_method(OPEN_VOLUME_METHOD, "acme-scans")[0] == "ok"
        return open_count
    handle = nbd.NBD()
    while time.monotonic() < deadline:
        try:
            if not handle.aio_is_negotiating():
                handle = nbd.NBD()
                handle.set_uri_allow_local_file(True)
                handle.set_opt_mode(True)
                handle.connect_uri(cluster.make_uri("acme-scans", "acme-host"))
            handle.opt_info()
            open_count += 1
        except nbd.Error:
            time.sleep(0.01)
    return open_count


def test_open_rate():
    with Cluster() as cluster:
        cluster.issue_certificate("client", "acme-host", "--prefix", "acme-")
        cluster.run_command("volume", "create", "acme-scans", "--size", "1MiB")
        with multiprocessing.Pool(PROCESS_COUNT) as pool:
            open_count = sum(pool.starmap(count_opens,
                                          [(cluster, index) for index in range(PROCESS_COUNT)]))
        maximum_count = 3 * (2000 + 200 * (DURATION + 1))
        assert open_count > 1000, open_count
        return open_count <= maximum_count, (f"one name made {open_count} opens in {DURATION} s; "
                                             f"the bound of three controllers is {maximum_count}")


run_case(test_open_rate)
