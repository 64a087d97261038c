"""Reads that wait for `volume limit` take the gateway's memory from another tenant.

Five hosts of one tenant each read a limited volume over four connections, in requests of 32 MiB.
The control sets no limit. No fault is injected.
"""

import time

import nbd

from cluster_harness import log_message
from fault_cluster import IS_CONTROL, MIB, run_case
from tls_cluster import Cluster

HOST_COUNT = 5
REQUEST_TIMEOUT = 30


def measure_read(handle, size, other_handles):
    """Returns the seconds that a read takes, or None after REQUEST_TIMEOUT."""
    start_time = time.monotonic()
    cookie = handle.aio_pread(nbd.Buffer(size), 0)
    while time.monotonic() < start_time + REQUEST_TIMEOUT:
        for other_handle in other_handles:
            while other_handle.aio_in_flight() and other_handle.poll(0):
                pass
        handle.poll(20)
        if handle.aio_command_completed(cookie):
            return round(time.monotonic() - start_time, 2)
    return None


def test_neighbor_read():
    with Cluster() as cluster:
        cluster.issue_certificate("client", "beta-host", "--prefix", "beta-")
        for name in ("acme-scans", "beta-scans"):
            cluster.run_command("volume", "create", name, "--size", "64MiB")
        if not IS_CONTROL:
            cluster.run_command("volume", "limit", "acme-scans", "--bandwidth", "500KiB")
        victim = cluster.connect_volume("beta-scans", "beta-host")
        assert measure_read(victim, 32 * MIB, []) is not None
        handles = []
        for index in range(HOST_COUNT):
            cluster.issue_certificate("reader", f"acme-{index}", "--prefix", "acme-")
            handles += [cluster.connect_volume("acme-scans", f"acme-{index}") for _ in range(4)]
        # The limiter admits its first request at once.
        handles[0].pread(32 * MIB, 0)
        for handle in handles:
            handle.aio_pread(nbd.Buffer(32 * MIB), 0)
        time.sleep(2)
        small_seconds = measure_read(victim, MIB, handles)
        large_seconds = measure_read(victim, 16 * MIB, handles)
        log_message("health:", cluster.get_json("status")["health"])
        return large_seconds is not None, (
            f"the other tenant's read of 1 MiB took {small_seconds} s, and that of 16 MiB "
            + (f"{large_seconds} s" if large_seconds is not None else f"over {REQUEST_TIMEOUT} s"))


run_case(test_neighbor_read)
