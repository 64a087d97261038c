"""Trimming (default) or only reading (--read) the holes of a thin volume must not take space from
other volumes.

The owner's connection ends without DISC, one of four servers is killed, and the owner continues
through the other gateway. It then trims or reads its almost empty volume. Afterwards a reserved
volume must still be writable. --control closes the first connection cleanly.
"""

import sys
import time

import nbd
from library_harness import BLOCK_SIZE, Cluster, IS_CONTROL, MIB, abort_nbd_connection, run_script

GIB = 1024 * MIB


def get_error_name(request):
    try:
        request()
        return None
    except nbd.Error as error:
        return error.errno


def run_case():
    with Cluster(
        "--servers",
        4,
        "--disks-per-server",
        1,
        "--disk-size",
        "64MiB",
        "--extent-size",
        "32MiB",
        "--grace-period",
        "10m",
    ) as cluster:
        cluster.run_command("volume", "create", "scans", "--size", "4GiB")
        cluster.run_command("volume", "create", "reserved", "--size", "8MiB", "--reserve")
        handle = cluster.connect_nbd("scans", 0)
        handle.pwrite(b"1" * BLOCK_SIZE, 0)
        handle.shutdown() if IS_CONTROL else abort_nbd_connection(handle)
        cluster.signal_processes(["storage-0"])
        time.sleep(2)
        handle = cluster.connect_nbd("scans", 1)
        handle.pwrite(b"2" * BLOCK_SIZE, 0)
        if "--read" in sys.argv:
            errors = {
                get_error_name(lambda: handle.pread(32 * MIB, offset))
                for offset in range(0, 4 * GIB, 32 * MIB)
            }
        else:
            errors = {
                get_error_name(lambda: handle.trim(GIB, offset))
                for offset in range(0, 4 * GIB, GIB)
            }
        reserved_error = get_error_name(
            lambda: cluster.connect_nbd("reserved").pwrite(b"3" * 8 * MIB, 0)
        )
        used_mib = sum(disk["used_bytes"] for disk in cluster.get_json("disk", "list")) // MIB
        return (
            errors == {None} and reserved_error is None,
            (
                f"errors_of_scans={sorted(errors - {None})} "
                f"error_of_reserved_volume={reserved_error} used={used_mib} of"
                " 256 MiB"
            ),
        )


run_script(run_case)
