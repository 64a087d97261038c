"""A client with one volume of 1 MiB leases all free space, and another tenant gets ENOSPC.

It repeats one lease with ever new versions, owns nothing and writes nothing. The control repeats
it with one version.
"""

import threading
import time

import nbd

from cluster_harness import log_message
from fault_cluster import IS_CONTROL, MIB, run_case
from rpc_client import locate_extent
from tls_cluster import Cluster

LEASE_SPACE_METHOD = 16


def test_space_leases():
    with Cluster(disk_size="1GiB") as cluster:
        for tenant in ("acme", "beta"):
            cluster.issue_certificate("client", tenant, "--prefix", f"{tenant}-")
            cluster.run_command("volume", "create", f"{tenant}-scans", "--size",
                                "1MiB" if tenant == "acme" else "64MiB")
        stopped = threading.Event()
        outcomes = {}

        def renew_leases(header, connection):
            counter = 1
            while not stopped.is_set():
                for _ in range(100):
                    counter += 0 if IS_CONTROL else 1
                    connection.send_request(LEASE_SPACE_METHOD, header, 0, 16, (1, counter), 0)
                for _ in range(100):
                    outcome = connection.receive_response()[0]
                    outcomes[outcome] = outcomes.get(outcome, 0) + 1

        threads = [threading.Thread(target=renew_leases, args=member)
                   for member in locate_extent(cluster, "acme-scans", "acme")]
        for thread in threads:
            thread.start()
        errors = []
        try:
            time.sleep(4)
            handle = cluster.connect_volume("beta-scans", "beta")
            for index in range(20):
                try:
                    handle.pwrite(b"b" * MIB, index * MIB)
                except nbd.Error as error:
                    errors.append(error.errno)
        finally:
            stopped.set()
            for thread in threads:
                thread.join()
        log_message("outcomes of the leases:", outcomes)
        return not errors, (f"on empty disks, {len(errors)} of the other tenant's 20 writes fail: "
                            f"{sorted(set(errors))}")


run_case(test_space_leases)
