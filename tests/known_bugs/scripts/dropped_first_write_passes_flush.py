"""A first write before DISC is dropped after a gateway restart, and a later FLUSH succeeds.

No other connection has written its range. --control omits the restart.
"""
import signal
import time

from fault_cluster import (
    BLOCK_SIZE, Cluster, IS_CONTROL, read_data, run_case, start_write, wait_for_command, write_data,
)


def run_trial(cluster, name):
    cluster.run_command("volume", "create", name, "--size", "1MiB", "--stripe-width", 1)
    former = cluster.connect_volume(name)
    assert write_data(former, b"A" * 512, 0) == "ok"
    if not IS_CONTROL:
        cluster.signal_process("gateway-0", signal.SIGTERM)
        cluster.start_process("gateway-0")
    flushing, closing = cluster.connect_volume(name), cluster.connect_volume(name)
    assert write_data(flushing, b"B" * 512, BLOCK_SIZE) == "ok"
    # The pause replaces the network latency that lets the close precede the gateway's probe.
    cluster.signal_process("gateway-0", signal.SIGSTOP)
    time.sleep(0.2)
    start_write(closing, b"C" * 512, 2 * BLOCK_SIZE)
    closing.aio_disconnect(0)
    del closing
    cluster.signal_process("gateway-0", signal.SIGCONT)
    time.sleep(2)
    flush_status = wait_for_command(flushing, flushing.aio_flush(), 20)
    value = read_data(flushing, 512, 2 * BLOCK_SIZE)[:1]
    print(f"{flush_status=} {value=}", flush=True)
    return flush_status == "ok" and value == b"\0"


def check_flush():
    with Cluster("--gateways", 1, "--servers", 3, "--disk-size", "64MiB") as cluster:
        loss_count = sum(run_trial(cluster, f"volume-{index}") for index in range(3))
        print(*[line for line in cluster.read_log("gateway-0").splitlines() if "dropped" in line])
    return loss_count == 0, f"FLUSH succeeded after a dropped write in {loss_count} of 3 trials"


run_case(check_flush)
