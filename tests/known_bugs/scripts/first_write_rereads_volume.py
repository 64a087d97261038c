"""After a gateway restart, the owner's first write reads again every block that it has read.

The owner reconnects, reads the volume in large requests, and writes one block.
--control writes one block before the reads.
"""
import signal
import time

from fault_cluster import BLOCK_SIZE, IS_CONTROL, MIB, Cluster, run_case, write_data

VOLUME_SIZE = 1024 * MIB
REQUEST_SIZE = 32 * MIB


def check_first_write():
    with Cluster("--servers", 4, "--disk-size", "768MiB", "--disk-model", "hdd") as cluster:
        cluster.run_command("volume", "create", "scans", "--size", VOLUME_SIZE)
        handle = cluster.connect_volume("scans")
        for offset in range(0, VOLUME_SIZE, REQUEST_SIZE):
            handle.pwrite(b"A" * REQUEST_SIZE, offset)
        cluster.signal_process("gateway-0", signal.SIGTERM)
        cluster.start_process("gateway-0")
        handle = cluster.connect_volume("scans")
        if IS_CONTROL:
            assert write_data(handle, b"B" * BLOCK_SIZE, 0) == "ok"
        start_time = time.monotonic()
        for offset in range(0, VOLUME_SIZE, REQUEST_SIZE):
            handle.pread(REQUEST_SIZE, offset)
        read_time = time.monotonic() - start_time
        status = write_data(handle, b"C" * BLOCK_SIZE, 0, 120)
        write_time = time.monotonic() - start_time - read_time
    return status == "ok" and write_time < 1, f"{read_time=:.1f} {status=} {write_time=:.2f}"


run_case(check_first_write)
