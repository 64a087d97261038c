"""After a gateway restart, an owner that reads more than 64 GiB can no longer write.

No block changes. --control reads 60 GiB.
"""
import signal
import time

from fault_cluster import BLOCK_SIZE, IS_CONTROL, MIB, Cluster, run_case, write_data

GIB = 1024 * MIB


def get_resident_mib(cluster):
    with open(f"/proc/{cluster.get_processes()['gateway-0']['pid']}/statm") as statm:
        return int(statm.read().split()[1]) // 256


def check_first_write():
    with Cluster("--servers", 4, "--disk-size", "128MiB") as cluster:
        cluster.run_command("volume", "create", "scans", "--size", 66 * GIB)
        handle = cluster.connect_volume("scans")
        assert write_data(handle, b"A" * BLOCK_SIZE, 0) == "ok"
        cluster.signal_process("gateway-0", signal.SIGTERM)
        cluster.start_process("gateway-0")
        handle = cluster.connect_volume("scans")
        start_time, start_mib = time.monotonic(), get_resident_mib(cluster)
        for offset in range(0, (60 if IS_CONTROL else 65) * GIB, 32 * MIB):
            handle.pread(32 * MIB, offset)
        read_time, growth_mib = time.monotonic() - start_time, get_resident_mib(cluster) - start_mib
        statuses = [write_data(handle, b"C" * BLOCK_SIZE, 0, 60) for _ in range(2)]
        write_time = time.monotonic() - start_time - read_time
        print(cluster.read_log("gateway-0")[-400:])
    return statuses == ["ok"] * 2, f"{read_time=:.0f} {growth_mib=} {statuses=} {write_time=:.1f}"


run_case(check_first_write)
