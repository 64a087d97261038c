"""A closed connection's delayed write changes a block that the owner has read, unnoticed.

The owner reconnects through the same gateway. --control reconnects through another one.
"""
import time

from fault_cluster import BLOCK_SIZE, Cluster, IS_CONTROL, read_data, run_case, write_data


def run_trial(cluster, name):
    cluster.run_command("volume", "create", name, "--size", "1MiB", "--stripe-width", 1)
    failing, servers = cluster.connect_volume(name, 0), cluster.list_names("storage")
    assert write_data(failing, b"A" * BLOCK_SIZE, 0) == "ok"
    cluster.set_rules("cut", cluster.make_rules(["gateway-0"], servers, "meta length > 2000 drop"))
    assert write_data(failing, b"B" * BLOCK_SIZE, 0, 0.2) == "pending"
    del failing
    reading = cluster.connect_volume(name, 1 if IS_CONTROL else 0)
    first_value = read_data(reading, BLOCK_SIZE, 0, 2)[:1]
    cluster.set_rules("cut")
    time.sleep(3)
    status = write_data(reading, b"C" * BLOCK_SIZE, BLOCK_SIZE, 6)
    second_value = read_data(reading, BLOCK_SIZE, 0)[:1]
    print(f"{first_value=} {status=} {second_value=}", flush=True)
    return status == "ok" and (first_value, second_value) == (b"A", b"B")


def check_reads():
    with Cluster("--gateways", 2, "--servers", 3, "--disk-size", "64MiB") as cluster:
        change_count = sum(run_trial(cluster, f"volume-{index}") for index in range(3))
    return change_count == 0, f"the block that was read changed in {change_count} of 3 trials"


run_case(check_reads)
