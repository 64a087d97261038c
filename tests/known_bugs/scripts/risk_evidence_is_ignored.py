"""Evidence that the documents say starts a drain does not, and a valid push fails.

1. A disk without bad SMART data has errors in each of 8 seconds while etcd is paused.
2. A score of 1 is pushed for a disk that is offline in a maintenance window.
3. A pushed list has one row, which names a removed disk.
Usage: risk_evidence_is_ignored.py [--control]     (--control: etcd runs; the score precedes the
    outage; two rows)
"""

import os
import signal
import time

from platform_harness import BLOCK_SIZE, Cluster, IS_CONTROL, log_message, run_case, wait_until


def run_test():
    with Cluster(servers=7, grace_period="10m") as cluster:
        cluster.create_volume("scans", 512)
        handle = cluster.connect_volume("scans")
        for index in range(512):
            handle.pwrite(b"A" * BLOCK_SIZE, index * BLOCK_SIZE)
        time.sleep(3)
        failures = []

        members = [] if IS_CONTROL else cluster.list_names("etcd")
        cluster.run_command("sim", "errors", "disk-1", "--read-rate", 0.3, "--write-rate", 0.3)
        for name in members:
            cluster.signal_process(name, signal.SIGSTOP)
        deadline = time.monotonic() + 8
        while time.monotonic() < deadline:
            for index in range(0, 512, 16):
                handle.pread(BLOCK_SIZE, index * BLOCK_SIZE)
            time.sleep(0.05)
        time.sleep(1)
        for name in members:
            cluster.signal_process(name, signal.SIGCONT)
        cluster.run_command("sim", "heal", "disk-1")
        if not cluster.wait_for_state(["disk-1"], "drained", 20):
            failures.append("errors during an outage of etcd flag nothing")
        log_message(*cluster.run_command("disk", "show", "disk-1").stdout.splitlines()[-3:])

        server = cluster.get_disks()["disk-2"]["server"]
        cluster.run_command("maintenance", "start", "--server", server, "--wait")
        if IS_CONTROL:
            cluster.run_command("disk", "set-risk", "disk-2", 1)
            time.sleep(0.3)
        cluster.kill_processes(server)
        time.sleep(3)
        cluster.run_command("disk", "set-risk", "disk-2", 1)
        if not wait_until(lambda: cluster.get_status()["min_copies"] == 3, 30):
            failures.append("a pushed score of 1 does not drain an offline disk")
        log_message(cluster.get_status())

        cluster.run_command("disk", "drain", "disk-3", "--wait")
        cluster.run_command("disk", "remove", "disk-3")
        with open(path := os.path.join(cluster.root, "scores.csv"), "w") as file:
            file.write("id,risk\ndisk-3,0.9\n" + "disk-4,0.1\n" * IS_CONTROL)
        if cluster.log_command("disk", "import-risk", path).returncode != 0:
            failures.append("a list with only a removed disk fails")
        return not failures, f"failures={failures}"


run_case(run_test)
