"""A gateway waits out an outage, so a write to a shared volume must not fail with EIO.

One gateway is cut off for 75 s during a write to a hole, while another trims other blocks of the
extent. docs/design/version-floor.md states this limit. --control omits the trim. --overwrite writes
to a block that has data, which must succeed.
"""

import sys

from fault_cluster import (
    BLOCK_SIZE,
    Cluster,
    IS_CONTROL,
    MIB,
    run_case,
    start_write,
    wait_for_command,
    write_data,
)


def run_test():
    with Cluster("--disk-size", "64MiB", "--threads", 1) as cluster:
        cluster.run_command(
            "volume", "create", "index", "--size", "4MiB", "--shared", "--stripe-width", 1
        )
        first, second = cluster.connect_volume("index", 0), cluster.connect_volume("index", 1)
        assert write_data(first, b"o" * 2 * MIB, 0) == "ok"
        # The outage starts between the write's version query and its data.
        cluster.set_rules(
            "cut", cluster.make_rules(["gateway-0"], cluster.names, "meta length > 2000 drop")
        )
        cookie = start_write(first, b"n" * BLOCK_SIZE, 0 if "--overwrite" in sys.argv else 3 * MIB)
        wait_for_command(first, cookie, 0.5)
        cluster.set_rules("cut", cluster.make_rules(["gateway-0"], cluster.names, is_two_way=True))
        if not IS_CONTROL:
            second.trim(MIB, MIB)
        assert wait_for_command(first, cookie, 75) == "pending"
        cluster.set_rules("cut")
        result = wait_for_command(first, cookie, 30)
        return result == "ok", f"write={result}"


run_case(run_test)
