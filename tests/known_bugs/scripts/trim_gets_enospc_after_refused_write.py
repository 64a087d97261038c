"""A trim must never need space, also after a write to its block has got ENOSPC.

One of three disks is smaller, so it alone refuses a write. The script then trims 4 KiB of that
block, and trims another whole block between two queued writes to it.
--control omits the writes to these two blocks.
"""

import os

from fault_cluster import BLOCK_SIZE, IS_CONTROL, MIB, Cluster, run_case
from fault_cluster import start_write, wait_for_command, write_data

DATA = b"A" * BLOCK_SIZE


def check_trims():
    with Cluster("--servers", 3, "--disks-per-server", 1, "--disk-size", "128MiB") as cluster:
        disk = cluster.get_json("disk", "list")[0]
        path = os.path.join(os.path.dirname(disk["path"]), "small.img")
        options = ["--server", disk["server"], "--path", path, "--size", "64MiB"]
        cluster.run_command("disk", "add", *options)
        cluster.run_command("disk", "drain", disk["id"], "--wait")
        cluster.run_command("disk", "remove", disk["id"])
        cluster.run_command("volume", "create", "scans", "--size", "128MiB")
        handle = cluster.connect_volume("scans")
        offset = 0
        while write_data(handle, DATA, offset) == "ok":
            offset += BLOCK_SIZE
        if not IS_CONTROL:
            assert write_data(handle, DATA, 100 * MIB) == "ENOSPC"
        partial_result = wait_for_command(handle, handle.aio_trim(4096, 100 * MIB), 20)
        if not IS_CONTROL:
            start_write(handle, DATA, 110 * MIB)
        cookie = handle.aio_trim(BLOCK_SIZE, 110 * MIB)
        whole_result = wait_for_command(handle, cookie, 0.2)
        if not IS_CONTROL:
            start_write(handle, DATA, 110 * MIB)
        if whole_result == "pending":
            whole_result = wait_for_command(handle, cookie, 20)
        return (
            partial_result == whole_result == "ok",
            f"partial_result={partial_result} whole_result={whole_result}",
        )


run_case(check_trims)
