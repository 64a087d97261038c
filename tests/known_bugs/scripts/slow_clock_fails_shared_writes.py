"""Writes to a shared volume of a healthy cluster must succeed whatever the clients' clocks say.

The clocks of the gateways are 1 and 2 minutes slow. One writes and trims half of an extent, and the
other writes to holes in the other half. --control keeps the clocks correct. Needs libfaketime.
"""

import glob
import os
import time

from fault_cluster import BLOCK_SIZE, IS_CONTROL, Cluster, run_case


def run_test():
    with Cluster("--servers", 3, "--disks-per-server", 1, "--disk-size", "64MiB") as cluster:
        cluster.run_command(
            "volume", "create", "scans", "--size", "4MiB", "--shared", "--stripe-width", 1
        )
        for index in [] if IS_CONTROL else range(2):
            cluster.signal_process(f"gateway-{index}")
            cluster.environments[f"gateway-{index}"] = {
                "LD_PRELOAD": glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0],
                "FAKETIME": f"-{index + 1}m",
                "DONT_FAKE_MONOTONIC": "1",
            }
            cluster.start_process(f"gateway-{index}")
        trimmer, writer = cluster.connect_volume("scans", 0), cluster.connect_volume("scans", 1)
        block, write_count, errors = b"1" * BLOCK_SIZE, 0, []

        def record_error(error):
            if error.value:
                errors.append(os.strerror(error.value))
            return 1

        deadline = time.monotonic() + 100
        while time.monotonic() < deadline and not errors:
            trimmer.pwrite(8 * block, 0)
            trimmer.trim(8 * BLOCK_SIZE, 0)
            writer.trim(32 * BLOCK_SIZE, 32 * BLOCK_SIZE)
            for index in range(32):
                writer.aio_pwrite(block, (32 + index) * BLOCK_SIZE, record_error)
                write_count += 1
                while writer.aio_in_flight() > (7 if index < 31 else 0):
                    writer.poll(1000)
        return not errors, f"{write_count=} {errors=}"


run_case(run_test)
