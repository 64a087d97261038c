"""After `disk add`, a full cluster must become healthy and answer every read.

Two of three servers are full and refuse 384 writes. Trigger: the servers restart. The operator then
adds a large disk to each server, as `evac status` asks. With --control, no server restarts.
"""

import time

from recovery_harness import (
    BLOCK_SIZE,
    Cluster,
    IS_CONTROL,
    make_block,
    run_scenario,
    wait_until,
    write_version,
)

WRITTEN_BLOCKS = range(896)
REFUSED_BLOCKS = range(896, 1280)


def check_recovery():
    with Cluster(servers=3, racks=3, extent_size="4MiB") as cluster:
        cluster.run_command("disk", "add", "--server", "storage-2", "--size", "64MiB")
        cluster.run_command("volume", "create", "scans", "--size", "80MiB", "--stripe-width", 20)
        handle = cluster.connect_volume("scans")
        for index in WRITTEN_BLOCKS:
            write_version(handle, index, 1)
        for index in REFUSED_BLOCKS:
            handle.aio_pwrite(make_block(index, 1), index * BLOCK_SIZE)
        while handle.aio_in_flight():
            handle.poll(-1)
        if not IS_CONTROL:
            cluster.restart_processes(*cluster.storage_names)
        time.sleep(3)
        for name in cluster.storage_names:
            cluster.run_command("disk", "add", "--server", name, "--size", "256MiB")
        is_healthy = wait_until(lambda: cluster.get_status()["health"] == "ok", 65, 1)
        status = {
            key: cluster.get_status()[key]
            for key in ("health", "min_copies", "moves_active", "cutovers_total")
        }
        written = cluster.count_versions("scans", WRITTEN_BLOCKS)
        refused = cluster.count_versions("scans", REFUSED_BLOCKS)
        return (
            is_healthy and "timeout" not in refused,
            f"written={written} refused={refused} status={status}",
        )


run_scenario(check_recovery)
