"""Overwrites must succeed in a full cluster, also while one server is down.

A thin volume fills six disks, and one server is killed. The script overwrites the stored blocks
until a write gets no reply, and reports the result of that write after the server's restart.
--control keeps the server running.
"""

import collections

from fault_cluster import BLOCK_SIZE, IS_CONTROL, Cluster, run_case
from fault_cluster import start_write, wait_for_command, write_data

DATA = b"A" * BLOCK_SIZE
WRITE_TIMEOUT = 40
MAXIMUM_REFUSAL_COUNT = 50


def check_overwrites():
    options = ["--disks-per-server", 1, "--disk-size", "64MiB", "--extent-size", "1MiB"]
    with Cluster(*options) as cluster:
        cluster.run_command("volume", "create", "scans", "--size", "192MiB")
        handle = cluster.connect_volume("scans")
        end_offset = 0
        while write_data(handle, DATA, end_offset, WRITE_TIMEOUT) == "ok":
            end_offset += BLOCK_SIZE
        if not IS_CONTROL:
            cluster.signal_process("storage-0")
        result_counts = collections.Counter()
        for offset in range(0, end_offset, BLOCK_SIZE):
            cookie = start_write(handle, DATA, offset)
            result_counts[wait_for_command(handle, cookie, WRITE_TIMEOUT)] += 1
            if result_counts["pending"] or result_counts["ENOSPC"] == MAXIMUM_REFUSAL_COUNT:
                break
        message = f"result_counts={dict(result_counts)}"
        if result_counts["pending"]:
            cluster.start_process("storage-0")
            message += f" result_after_restart={wait_for_command(handle, cookie, WRITE_TIMEOUT)}"
        return set(result_counts) == {"ok"}, message


run_case(check_overwrites)
