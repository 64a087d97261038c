"""A clean release refuses the same owner's next connection, if a connection once ended uncleanly.

Case 1: that connection is opened while the controllers are down. Case 2: it is a standby connection
through another gateway. No write fails or is delayed. --control ends every connection with DISC.
"""
import time

from fault_cluster import Cluster, IS_CONTROL, run_case, write_data


def end_idle_connection(cluster, name):
    idle = cluster.connect_volume(name)
    if IS_CONTROL:
        idle.shutdown()
    del idle
    time.sleep(1)


def write_and_close(cluster, name, writing, before_close=lambda: None):
    assert write_data(writing, b"A" * 512, 0) == "ok"
    end_idle_connection(cluster, name)
    assert write_data(writing, b"B" * 512, 0) == "ok"
    before_close()
    writing.shutdown()


def write_after_outage(cluster, name):
    cluster.run_command("volume", "create", name, "--size", "1MiB")
    rules = cluster.make_rules(["gateway-0"], cluster.list_names("controller"), is_two_way=True)
    write_and_close(
        cluster, name, cluster.connect_volume(name), lambda: cluster.set_rules("cut", rules)
    )
    reopened = cluster.connect_volume(name)
    cluster.set_rules("cut")
    time.sleep(10)
    return write_data(reopened, b"C" * 512, 0)


def write_through_standby(cluster, name):
    cluster.run_command("volume", "create", name, "--size", "1MiB")
    writing, standby = cluster.connect_volume(name, 0), cluster.connect_volume(name, 1)
    write_and_close(cluster, name, writing)
    return write_data(standby, b"C" * 512, 0)


def check_writes():
    with Cluster("--gateways", 2, "--servers", 3, "--disk-size", "64MiB") as cluster:
        standby_statuses = [write_through_standby(cluster, f"a-{index}") for index in range(3)]
        outage_statuses = [write_after_outage(cluster, f"b-{index}") for index in range(2)]
    is_correct = set(standby_statuses + outage_statuses) == {"ok"}
    return is_correct, f"{outage_statuses=} {standby_statuses=}"


run_case(check_writes)
