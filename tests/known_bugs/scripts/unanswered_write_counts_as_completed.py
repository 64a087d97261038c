"""A closed connection's delayed write changes a block that was read through ANOTHER gateway.

Case "disconnect": the client sends DISC before it closes the socket. Case "partition": the close
does not reach gateway-0. --control closes without DISC, and the close reaches gateway-0.
"""
import time

from fault_cluster import (
    BLOCK_SIZE, Cluster, IS_CONTROL, read_data, run_case, wait_until, write_data,
)


def run_trial(cluster, name, case):
    cluster.run_command("volume", "create", name, "--size", "1MiB", "--stripe-width", 1)
    failing, servers = cluster.connect_volume(name, 0), cluster.list_names("storage")
    observer = cluster.connect_volume(name + ":read-only", 1, "127.0.0.2")
    assert write_data(failing, b"A" * BLOCK_SIZE, 0) == "ok"
    cluster.set_rules("cut", cluster.make_rules(["gateway-0"], servers, is_two_way=True))
    assert write_data(failing, b"B" * BLOCK_SIZE, 0, 0.5) == "pending"
    if case == "disconnect":
        failing.aio_disconnect(0)
    elif case == "partition":
        port = cluster.ports["gateway-0"]
        cluster.set_rules("client", [f"tcp dport {port} drop", f"tcp sport {port} drop"])
    del failing
    reading = cluster.connect_volume(name, 1)
    first_value = read_data(reading, BLOCK_SIZE, 0)[:1]
    cluster.set_rules("cut")
    wait_until(lambda: read_data(observer, 1, 0) == b"B", 6)
    time.sleep(1)
    status = write_data(reading, b"C" * BLOCK_SIZE, BLOCK_SIZE)
    second_value = read_data(reading, BLOCK_SIZE, 0)[:1]
    cluster.set_rules("client")
    print(f"{case=} {first_value=} {status=} {second_value=}", flush=True)
    return status == "ok" and (first_value, second_value) == (b"A", b"B")


def check_reads():
    cases = ["control"] * 3 if IS_CONTROL else ["disconnect", "partition"] * 2
    with Cluster("--gateways", 2, "--servers", 3, "--disk-size", "64MiB") as cluster:
        change_count = sum(
            run_trial(cluster, f"volume-{index}", case) for index, case in enumerate(cases)
        )
    return change_count == 0, f"an unnoticed change in {change_count} of {len(cases)} trials"


run_case(check_reads)
