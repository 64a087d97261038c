"""Writes to a shared volume of a healthy cluster must succeed whatever the clients' clocks say.

The clocks of the gateways are 1 and 2 minutes slow. One writes and trims half of an extent, and the
other writes the other half. --control keeps the clocks correct. Needs libfaketime.
"""

import glob
import os
import subprocess
import time

from library_harness import BLOCK_SIZE, Cluster, EVAC, IS_CONTROL, log_message, run_script


def run_case():
    with Cluster("--servers", 3, "--disks-per-server", 1, "--disk-size", "64MiB") as cluster:
        cluster.run_command(
            "volume", "create", "scans", "--size", "4MiB", "--shared", "--stripe-width", 1
        )
        for index in [] if IS_CONTROL else range(2):
            cluster.signal_processes([f"gateway-{index}"])
            environment = os.environ | {
                "LD_PRELOAD": glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0],
                "FAKETIME": f"-{index + 1}m",
                "DONT_FAKE_MONOTONIC": "1",
            }
            subprocess.run(
                [EVAC, "--cluster", cluster.directory, "cluster", "start", f"gateway-{index}"],
                env=environment,
                check=True,
                stdout=subprocess.DEVNULL,
            )
        trimmer, writer = cluster.connect_nbd("scans", 0), cluster.connect_nbd("scans", 1)
        block, write_count, errors = b"1" * BLOCK_SIZE, 0, []
        deadline = time.monotonic() + 100
        while time.monotonic() < deadline and not errors:
            trimmer.pwrite(8 * block, 0)
            trimmer.trim(8 * BLOCK_SIZE, 0)
            for index in range(256):
                writer.aio_pwrite(
                    block,
                    (32 + index % 32) * BLOCK_SIZE,
                    lambda error: errors.append(error.value) or 1 if error.value else 1,
                )
                write_count += 1
                while writer.aio_in_flight() > (7 if index < 255 else 0):
                    writer.poll(1000)
        log_message(
            open(os.path.join(cluster.directory, "gateway-1", "process.log"))
            .read()
            .splitlines()[-1]
        )
        return (
            not errors,
            f"write_count={write_count} errors={[os.strerror(number) for number in errors]}",
        )


run_script(run_case)
