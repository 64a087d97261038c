"""`evac bench --mode verify` passes a block whose halves come from two earlier writes.

With --state, the second run ends without saving its state, as in a test of a power loss.
Usage: bench_misses_torn_block.py [--control]     (--control: the block is not torn, and must pass)
"""

import os
import subprocess
import time

from platform_harness import BLOCK_SIZE, Cluster, EVAC_BINARY, IS_CONTROL, run_case, wait_until


def run_test():
    with Cluster() as cluster:
        state_path = os.path.join(cluster.root, "bench.state")
        bench = ["bench", "--via", "nbd", "--volume-size", "1MiB", "--quiet", "--state", state_path]

        def read_block():
            handle = cluster.connect_volume("bench-0:read-only")
            data = bytes(handle.pread(BLOCK_SIZE, 0))
            handle.shutdown()
            return data

        cluster.run_command(*bench, "--mode", "prefill")
        old_data = read_block()
        process = subprocess.Popen(
            [
                EVAC_BINARY,
                "--cluster",
                cluster.directory,
                *bench,
                "--rate",
                "300",
                "--pattern",
                "uniform",
                "--duration",
                "60s",
            ],
            stdout=subprocess.DEVNULL,
        )
        has_changed = wait_until(lambda: read_block() != old_data, 30)
        process.kill()
        assert has_changed
        time.sleep(1)
        if not IS_CONTROL:
            handle = cluster.connect_volume("bench-0")
            handle.pwrite(old_data[: BLOCK_SIZE // 2], 0)
            handle.shutdown()
        status = cluster.run_command(*bench, "--mode", "verify", check=False).returncode
        return status == (0 if IS_CONTROL else 1), f"is_torn={not IS_CONTROL} exit_status={status}"


run_case(run_test)
