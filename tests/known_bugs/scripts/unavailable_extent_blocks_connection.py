"""1,024 reads of 4 KiB from an unavailable extent stop their connection's reads of a healthy one.

`--control` sends 1,000 such reads.
"""

import signal
import time

import nbd

from connector_harness import start_connector_cluster
from fault_cluster import IS_CONTROL, MIB, run_case

READ_COUNT = 1000 if IS_CONTROL else 1024


def check_product():
    with start_connector_cluster(extent_size="1MiB", servers=6) as cluster:
        cluster.create_volume("scans", "32MiB")
        handle = cluster.connect("scans")
        handle.pwrite(b"x" * 32 * MIB, 0)
        servers = {disk["id"]: disk["server"] for disk in cluster.run_json("disk", "list")}
        members = [{servers[disk] for disk in
                    cluster.run_json("volume", "locate", "scans", "--block", 16 * index)["disks"]}
                   for index in range(32)]
        healthy_index = min(range(32), key=lambda index: len(members[index] & members[0]))
        if len(members[healthy_index] & members[0]) > 1:
            raise RuntimeError("every extent shares two servers with the first")
        cluster.signal_processes(*members[0], signal_number=signal.SIGSTOP)
        for _ in range(READ_COUNT):
            handle.aio_pread(nbd.Buffer(4096), 0)
        cookie = handle.aio_pread(nbd.Buffer(4096), healthy_index * MIB)
        deadline = time.monotonic() + 20
        while not (is_complete := handle.aio_command_completed(cookie)):
            if time.monotonic() > deadline:
                break
            handle.poll(100)
        return (
            is_complete,
            f"behind {READ_COUNT} reads, the healthy read {is_complete=} within 20 s",
        )


run_case(check_product)
