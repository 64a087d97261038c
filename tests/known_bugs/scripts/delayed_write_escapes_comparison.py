"""A delayed write changes a block that the owner has read, and its first write is accepted.

As in fencing-2, but the reading connection is opened before the failing one's first write, and
the owner has written on an earlier connection: through the reader's gateway, or through a third.
--control opens the reading connection after the failing one has been closed.
"""

import time

from fault_cluster import BLOCK_SIZE, Cluster, IS_CONTROL, read_data, run_case, write_data


def run_trial(cluster, name, earlier_gateway):
    cluster.run_command("volume", "create", name, "--size", "1MiB", "--stripe-width", 1)
    earlier = cluster.connect_volume(name, earlier_gateway)
    assert write_data(earlier, b"A" * BLOCK_SIZE, 0) == "ok"
    failing = cluster.connect_volume(name, 0)
    reading = None if IS_CONTROL else cluster.connect_volume(name, 1)
    assert write_data(failing, b"A" * BLOCK_SIZE, 0) == "ok"
    time.sleep(3)
    cluster.set_rules(
        "cut", cluster.make_rules(["gateway-0"], cluster.list_names("storage"), is_two_way=True)
    )
    assert write_data(failing, b"B" * BLOCK_SIZE, 0, 0.2) == "pending"
    del failing
    if IS_CONTROL:
        reading = cluster.connect_volume(name, 1)
    first_value = read_data(reading, BLOCK_SIZE, 0)[:1]
    cluster.set_rules("cut")
    time.sleep(3)
    status = write_data(reading, b"C" * BLOCK_SIZE, BLOCK_SIZE)
    second_value = read_data(reading, BLOCK_SIZE, 0)[:1]
    print(f"{earlier_gateway=} {first_value=} {status=} {second_value=}", flush=True)
    return status == "ok" and first_value != second_value


def check_reads():
    with Cluster("--gateways", 3, "--servers", 4, "--disk-size", "64MiB") as cluster:
        change_count = sum(
            run_trial(cluster, f"volume-{index}", 1 + index % 2) for index in range(4)
        )
    return change_count == 0, f"the block that was read changed in {change_count} of 4 trials"


run_case(check_reads)
