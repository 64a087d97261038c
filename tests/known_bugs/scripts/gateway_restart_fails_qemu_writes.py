"""qemu, with the printed options, must outlast a gateway's restart without a failed request.

The disks are slow. A write of 4 KiB is in progress when the gateway restarts, and qemu then also
reads other bytes of the same 64 KiB block. --control reads another block.
"""

import signal
import subprocess
import time

from fault_cluster import IS_CONTROL, Cluster, run_case


def check_restart():
    with Cluster("--servers", 3, "--disk-size", "64MiB", "--gateways", 1) as cluster:
        disks = [disk["id"] for disk in cluster.get_json("disk", "list")]
        for attempt in range(3):
            name = f"scans-{attempt}"
            cluster.run_command("sim", "heal", *disks)
            cluster.run_command("volume", "create", name, "--size", "16MiB")
            arguments = cluster.get_json("volume", "uri", name, "--program", "qemu")["arguments"]
            commands = [
                "write 0 4k", "sleep 1000", "aio_write 1M 4k", "sleep 600",
                f"aio_read {1056 + 64 * IS_CONTROL}k 4k", "aio_flush", "write 2M 4k",
            ]
            process = subprocess.Popen(
                ["stdbuf", "-oL", "qemu-io", *arguments, *(f"--cmd={text}" for text in commands)],
                stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True,
            )
            process.stdout.readline()
            start_time = time.monotonic()
            cluster.run_command("sim", "slow", *disks, "--latency", "1s")
            time.sleep(max(0, start_time + 1.2 - time.monotonic()))
            cluster.signal_process("gateway-0", signal.SIGTERM)
            cluster.start_process("gateway-0")
            output = process.communicate(timeout=90)[0]
            if "failed" in output:
                return False, f"{attempt=}: {[x for x in output.splitlines() if 'failed' in x]}"
        return True, "no request failed in 3 restarts"


run_case(check_restart)
