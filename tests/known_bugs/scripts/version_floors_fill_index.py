"""Trims cannot fill the index, and a reserved volume can always be written.

With no fault, a thin volume is used as a queue: 8 MiB are written and trimmed at a time, at rising
offsets. Each extent keeps a version floor in the index for good. --control reuses the first 64 MiB.
"""

import time

from fault_cluster import (
    BLOCK_SIZE,
    Cluster,
    IS_CONTROL,
    MIB,
    run_case,
    wait_for_command,
    wait_until,
    write_data,
)

CHUNK_SIZE = 8 * MIB
CHUNK_COUNT = 160
RETRY_SECONDS = 10


def run_test():
    with Cluster(
        "--disk-size",
        "64MiB",
        "--disks-per-server",
        1,
        "--servers",
        3,
        "--gateways",
        1,
        "--extent-size",
        "64KiB",
    ) as cluster:
        cluster.run_command("volume", "create", "reserved", "--size", "1MiB", "--reserve")
        cluster.run_command("volume", "create", "thin", "--size", CHUNK_COUNT * CHUNK_SIZE)
        thin = cluster.connect_volume("thin")
        for index in range(CHUNK_COUNT):
            offset = (index % 8 if IS_CONTROL else index) * CHUNK_SIZE
            is_written = wait_until(
                lambda: write_data(thin, b"x" * CHUNK_SIZE, offset) == "ok", RETRY_SECONDS
            )
            wait_for_command(thin, thin.aio_trim(CHUNK_SIZE, offset), 30)
            if not is_written:
                break
        # Single blocks use up what the last chunk has left.
        for offset in range(offset + CHUNK_SIZE, CHUNK_COUNT * CHUNK_SIZE, BLOCK_SIZE)[:256]:
            if not wait_until(lambda: write_data(thin, b"x" * BLOCK_SIZE, offset) == "ok", 3):
                break
            wait_for_command(thin, thin.aio_trim(BLOCK_SIZE, offset), 30)
        time.sleep(2)
        reserved = cluster.connect_volume("reserved")
        wait_until(lambda: write_data(reserved, b"r" * MIB, 0) == "ok", RETRY_SECONDS)
        result = write_data(reserved, b"r" * MIB, 0)
        print(cluster.read_log("gateway-0").splitlines()[-1])
        used_bytes = [disk["used_bytes"] for disk in cluster.get_json("disk", "list")]
        return (
            is_written and result == "ok",
            (
                f"written_chunks={index + is_written} of {CHUNK_COUNT} reserved_write={result} "
                f"used_bytes={used_bytes} health={cluster.get_json('status')['health']}"
            ),
        )


run_case(run_test)
