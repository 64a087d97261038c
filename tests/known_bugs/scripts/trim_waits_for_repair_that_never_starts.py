"""A trim must not stall because its gateway cannot reach one storage server.

The owner's gateway is killed, and it continues through a second one that is cut off from one of
four servers. It then trims the holes of its volume, as fstrim and mkfs do.
--control kills that server instead, so that the controllers miss it too.
"""

import time

from fault_cluster import IS_CONTROL, MIB, Cluster, run_case, wait_for_command, write_data

TRIM_SIZE = 2048 * MIB
TRIM_TIMEOUT = 65


def check_trims():
    options = ["--disk-size", "64MiB", "--grace-period", "10m"]
    with Cluster("--servers", 4, "--disks-per-server", 1, *options) as cluster:
        cluster.run_command("volume", "create", "scans", "--size", TRIM_SIZE)
        first_handle = cluster.connect_volume("scans")
        assert write_data(first_handle, b"A" * MIB, 0) == "ok"
        cluster.signal_process("gateway-0")
        if IS_CONTROL:
            cluster.signal_process("storage-0")
        else:
            rules = cluster.make_rules(["gateway-1"], ["storage-0"], is_two_way=True)
            cluster.set_rules("partition", rules)
        time.sleep(2)
        handle = cluster.connect_volume("scans", 1)
        assert write_data(handle, b"B" * MIB, 0) == "ok"
        start_time = time.monotonic()
        result = wait_for_command(handle, handle.aio_trim(TRIM_SIZE, 0), TRIM_TIMEOUT)
        duration = time.monotonic() - start_time
        status = cluster.get_json("status")
        return result == "ok", (
            f"result={result} after duration={duration:.1f}s health={status['health']}"
            f" moves_active={status['moves_active']}"
        )


run_case(check_trims)
