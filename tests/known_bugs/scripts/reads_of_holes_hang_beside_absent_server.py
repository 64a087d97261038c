"""In a cluster of three servers, scattered reads of holes hang for as long as one server is down
after a writer's crash.

With `--control`, the writer closes cleanly before the machine fails.
"""

import time

import nbd

from fault_cluster import BLOCK_SIZE, MIB
from local_cluster import connect_uri, run_script, start_cluster

VOLUME_SIZE = 512 * MIB
READ_TIMEOUT = 40


def read_with_timeout(handle, offset, length):
    buffer = nbd.Buffer(length)
    cookie, deadline = handle.aio_pread(buffer, offset), time.monotonic() + READ_TIMEOUT
    while not handle.aio_command_completed(cookie):
        if time.monotonic() > deadline:
            return False
        handle.poll(100)
    return True


def run_scenario(arguments):
    with start_cluster(servers=3, disk_size="64MiB", extent_size="4MiB", gateways=2) as cluster:
        writers = []
        for name, size in ("db", VOLUME_SIZE), ("other", 4 * MIB):
            cluster.run("volume", "create", name, "--size", size)
            writers.append(connect_uri(cluster.get_uri(name, 0)))
            writers[-1].pwrite(b"\x11" * BLOCK_SIZE, 0)
            if arguments.control:
                writers[-1].shutdown()
                cluster.wait_for_release(name)
        cluster.kill_processes("gateway-0", "storage-2")
        time.sleep(2)
        handle = connect_uri(cluster.get_uri("db", 1))
        offset = next(
            (
                offset
                for offset in range(0, VOLUME_SIZE, 2 * BLOCK_SIZE)
                if not read_with_timeout(handle, offset, BLOCK_SIZE)
            ),
            None,
        )
        if offset is None:
            return False, "every other block was read with one server down"
        other_handle = connect_uri(cluster.get_uri("other", 1))
        is_other_readable = read_with_timeout(other_handle, MIB, BLOCK_SIZE)
        print(cluster.run("status", check=False).stdout)
        start_time = time.monotonic()
        cluster.start_processes("storage-2")
        has_recovered = read_with_timeout(handle, offset, MIB)
        return (
            True,
            (
                f"the read at offset={offset // MIB}MiB hung for {READ_TIMEOUT}s on disks that are"
                f" 0% full; is_other_volume_readable={is_other_readable};"
                f" has_recovered={has_recovered} {time.monotonic() - start_time:.0f}s after the"
                " server's start"
            ),
        )


run_script(run_scenario)
