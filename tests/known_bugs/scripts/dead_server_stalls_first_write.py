"""After a gateway restart and a long read, one dead server stalls the owner's first write.

The read precedes the server's death. --control omits the gateway restart.
--hdd selects the hard disk model, and --pause sends SIGSTOP instead of SIGKILL.
"""
import signal
import sys
import time

from fault_cluster import BLOCK_SIZE, IS_CONTROL, MIB, Cluster, run_case, write_data

VOLUME_SIZE = 1024 * MIB
MODEL = "hdd" if "--hdd" in sys.argv else "none"
SIGNAL = signal.SIGSTOP if "--pause" in sys.argv else signal.SIGKILL


def check_first_write():
    with Cluster("--servers", 4, "--disk-size", "768MiB", "--disk-model", MODEL) as cluster:
        cluster.run_command("volume", "create", "scans", "--size", VOLUME_SIZE)
        handle = cluster.connect_volume("scans")
        for offset in range(0, VOLUME_SIZE, 32 * MIB):
            handle.pwrite(b"A" * 32 * MIB, offset)
        if IS_CONTROL:
            handle.shutdown()
        else:
            cluster.signal_process("gateway-0", signal.SIGTERM)
            cluster.start_process("gateway-0")
        handle = cluster.connect_volume("scans")
        for offset in range(0, VOLUME_SIZE, 32 * MIB):
            handle.pread(32 * MIB, offset)
        cluster.signal_process("storage-0", SIGNAL)
        start_time = time.monotonic()
        status = write_data(handle, b"C" * BLOCK_SIZE, 0, 70)
        write_time = time.monotonic() - start_time
        cluster.signal_process("storage-0")
        print(cluster.read_log("gateway-0")[-400:])
    return status == "ok" and write_time < 2, f"{status=} {write_time=:.1f}"


run_case(check_first_write)
