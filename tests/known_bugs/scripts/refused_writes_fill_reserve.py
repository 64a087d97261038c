"""Writes that got ENOSPC must not use the repair reserve of the disk that refused them.

One of three disks is smaller, so it alone refuses 64 writes. The client then reconnects and
overwrites block 0, or with --read only reads the refused blocks. --control omits the 64 writes.
"""

import os
import sys
import time

from fault_cluster import BLOCK_SIZE, IS_CONTROL, MIB, Cluster, run_case
from fault_cluster import read_data, start_write, wait_for_command, write_data

DATA = b"A" * BLOCK_SIZE


def check_reserve():
    with Cluster("--servers", 3, "--disks-per-server", 1, "--disk-size", "128MiB") as cluster:
        disk = cluster.get_json("disk", "list")[0]
        path = os.path.join(os.path.dirname(disk["path"]), "small.img")
        options = ["--server", disk["server"], "--path", path, "--size", "64MiB"]
        cluster.run_command("disk", "add", *options)
        cluster.run_command("disk", "drain", disk["id"], "--wait")
        cluster.run_command("disk", "remove", disk["id"])
        cluster.run_command("volume", "create", "scans", "--size", "128MiB")
        handle = cluster.connect_volume("scans")
        for index in range(56):
            assert write_data(handle, DATA * 16, index * MIB) == "ok"
        offsets = range(100 * MIB, 104 * MIB, BLOCK_SIZE)
        if not IS_CONTROL:
            for cookie in [start_write(handle, DATA, offset) for offset in offsets]:
                assert wait_for_command(handle, cookie, 20) == "ENOSPC"
        if "--read" in sys.argv:
            for offset in [*offsets] * 5:
                read_data(handle, BLOCK_SIZE, offset)
        else:
            handle.shutdown()
            time.sleep(1)
            handle = cluster.connect_volume("scans")
            assert write_data(handle, DATA, 0) == "ok"
        time.sleep(14)
        small_disk = next(disk for disk in cluster.get_json("disk", "list") if disk["path"] == path)
        used_share = small_disk["used_bytes"] / small_disk["capacity_bytes"]
        return used_share <= 0.875, f"used_share={used_share:.3f} client_limit=0.875"


run_case(check_reserve)
