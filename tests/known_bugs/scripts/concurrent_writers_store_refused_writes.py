"""Several clients fill a cluster at once; a write that got ENOSPC must be stored by no replica.

Six clients write through their own gateways at depth 32, and one disk is 3 ms slower than the
others.
--control uses one client.
"""

import errno
import threading

import nbd

from evacuation_harness import BLOCK_SIZE, Cluster, IS_CONTROL, log_message, run_scenario

CLIENT_COUNT = 1 if IS_CONTROL else 6
REQUEST_SIZE = 1 << 20
QUEUE_DEPTH = 32


def fill_volume(cluster, index, refused_offsets):
    handle = cluster.connect_nbd(f"scans-{index}", index)
    buffer = nbd.Buffer.from_bytearray(bytearray(b"\x5a" * REQUEST_SIZE))

    def record_result(offset, error):
        if error.value == errno.ENOSPC:
            refused_offsets.append(offset)
        return 1

    for offset in range(0, handle.get_size(), REQUEST_SIZE):
        if refused_offsets:
            break
        handle.aio_pwrite(
            buffer, offset, completion=lambda error, offset=offset: record_result(offset, error)
        )
        while handle.aio_in_flight() >= QUEUE_DEPTH:
            handle.poll(-1)
    while handle.aio_in_flight():
        handle.poll(-1)
    handle.shutdown()


def run_writers():
    with Cluster(
        servers=3, disks_per_server=1, disk_size="256MiB", gateways=CLIENT_COUNT, disk_model="none"
    ) as cluster:
        cluster.run_command("sim", "slow", "disk-1", "--latency", "3ms")
        refused_offsets = [[] for _ in range(CLIENT_COUNT)]
        for index in range(CLIENT_COUNT):
            cluster.run_command("volume", "create", f"scans-{index}", "--size", "256MiB")
        threads = [
            threading.Thread(target=fill_volume, args=(cluster, index, refused_offsets[index]))
            for index in range(CLIENT_COUNT)
        ]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()
        log_message(cluster.format_disks(), cluster.get_status())
        check = cluster.run_command("fsck", check=False)
        log_message(check.returncode, check.stdout[:600])
        stored_count = error_count = 0
        for index in range(CLIENT_COUNT):
            handle = cluster.connect_nbd(f"scans-{index}", index)
            for offset in refused_offsets[index]:
                try:
                    stored_count += handle.pread(REQUEST_SIZE, offset).count(0x5a) // BLOCK_SIZE
                except nbd.Error:
                    error_count += 1
        return (
            stored_count == error_count == check.returncode == 0,
            (
                f"refused_write_count={sum(map(len, refused_offsets))} "
                f"stored_block_count={stored_count} read_error_count={error_count} "
                f"fsck_status={check.returncode} disks:"
                f" {cluster.format_disks()}"
            ),
        )


run_scenario(run_writers)
