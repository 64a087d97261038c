"""A session with a `client` certificate cannot write without controllers if one server has missed a
snapshot. That server is cut off from the controllers for the moment of `snapshot create`; then all
controllers are killed, and the cut ends. `--control` omits the snapshot.
"""

import subprocess
from concurrent.futures import ThreadPoolExecutor

from connector_harness import (load_library, make_block, mark_connections, open_library_volume,
                               run_nft, start_connector_cluster)
from fault_cluster import BLOCK_SIZE, EVAC_BINARY, IS_CONTROL, MIB, run_case
from local_cluster import poll_until

SERVER_GROUP_ID = 42003
EXTENT_COUNT = 32


def check_product():
    with start_connector_cluster(extent_size="1MiB", tls=True, servers=5) as cluster:
        mark_connections(SERVER_GROUP_ID)
        cluster.kill_processes("storage-0")
        subprocess.run(
            [EVAC_BINARY, "cluster", "start", "storage-0", "--cluster", cluster.directory],
            check=True,
            capture_output=True,
            group=SERVER_GROUP_ID,
        )
        poll_until(lambda: cluster.run_json("status")["health"] == "ok", 30)
        cluster.create_volume("scans", f"{EXTENT_COUNT}MiB")
        cluster.run("certificates", "issue", "client", "host", "--volume", "scans")
        library = load_library()
        _, volume = open_library_volume(library, cluster.directory / "certificates/host", "scans",
                                        io_timeout_ms=15000)

        def count_failed_writes():
            with ThreadPoolExecutor(EXTENT_COUNT) as executor:
                return sum(executor.map(
                    lambda index: library.evac_write(volume, index * MIB, make_block(1),
                                                     BLOCK_SIZE) != 0, range(EXTENT_COUNT)))

        if count_failed_writes():
            raise RuntimeError("a write failed before the fault")
        ports = ",".join(row["address"].rpartition(":")[2] for row in
                         cluster.run_json("cluster", "ps") if row["role"] == "controller")
        run_nft(f"add rule inet faults cuts ct mark {SERVER_GROUP_ID} tcp dport {{{ports}}} drop")
        run_nft(f"add rule inet faults cuts ct mark {SERVER_GROUP_ID} tcp sport {{{ports}}} drop")
        if not IS_CONTROL:
            cluster.run("snapshot", "create", "scans/monday")
        cluster.kill_processes(*cluster.get_pids("controller"))
        run_nft("flush chain inet faults cuts")
        failure_count = count_failed_writes()
        return failure_count == 0, f"writes to {failure_count} of {EXTENT_COUNT} extents timed out"


run_case(check_product)
