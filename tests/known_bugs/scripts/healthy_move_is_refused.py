"""With no fault, the owner's move to another gateway gets EPERM after 4 s.

The new connection reads a block, which the old one then overwrites. The client sends its first
write on the new connection and, without awaiting the reply, closes the old one with DISC.
--control closes the old connection after the reply.
"""

import time

from fault_cluster import (
    BLOCK_SIZE,
    Cluster,
    IS_CONTROL,
    read_data,
    run_case,
    start_write,
    wait_for_command,
    write_data,
)

CLOSE_DELAYS = (0, 0.002, 0.01, 0.05, 0.1, 0.2)


def run_trial(cluster, name, close_delay):
    cluster.run_command("volume", "create", name, "--size", "1MiB", "--stripe-width", 1)
    old_handle = cluster.connect_volume(name, 0)
    assert write_data(old_handle, b"A" * BLOCK_SIZE, 0) == "ok"
    new_handle = cluster.connect_volume(name, 1)
    assert read_data(new_handle, 4096, 0)[:1] == b"A"
    assert write_data(old_handle, b"B" * BLOCK_SIZE, 0) == "ok"
    time.sleep(0.5)
    start_time = time.monotonic()
    cookie = start_write(new_handle, b"C" * 4096, BLOCK_SIZE)
    if not IS_CONTROL:
        time.sleep(close_delay)
        old_handle.shutdown()
    status = wait_for_command(new_handle, cookie, 20)
    elapsed = time.monotonic() - start_time
    retry_status = write_data(new_handle, b"C" * 4096, BLOCK_SIZE)
    print(f"{close_delay=} {status=} {elapsed=:.2f} {retry_status=}", flush=True)
    return status != "ok"


def check_moves():
    with Cluster("--gateways", 2, "--servers", 4, "--disk-size", "64MiB") as cluster:
        refusal_count = sum(
            run_trial(cluster, f"volume-{index}", close_delay)
            for index, close_delay in enumerate(CLOSE_DELAYS)
        )
    return refusal_count == 0, f"{refusal_count} of {len(CLOSE_DELAYS)} moves were refused"


run_case(check_moves)
