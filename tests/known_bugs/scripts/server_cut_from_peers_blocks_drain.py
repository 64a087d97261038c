"""A server that cannot connect to other storage servers blocks the drain of its peers' disks for
ever.

Usage: server_cut_from_peers_blocks_drain.py [--failed] [--control]   (as root; needs nftables)
A firewall drops the traffic between one storage server and the others. Clients and controllers
    still
reach it. A disk of another server is flagged (or dies, with --failed), and must be empty after 90
    s.
--control omits the rule.
"""

import os
import subprocess
import sys
import time

from evacuation_harness import (
    Cluster,
    EVAC_BINARY,
    IS_CONTROL,
    log_message,
    require_condition,
    run_scenario,
    wait_until,
)

GROUP_ID = 54321
if "EVAC_IN_NAMESPACE" not in os.environ:
    os.environ.update(EVAC_IN_NAMESPACE="1", EVAC_SHARED_MEMORY="0")
    os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv])


def check_drain():
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    with Cluster(servers=8, disks_per_server=1, disk_size="128MiB") as cluster:
        # The firewall rules select the servers' sockets by their group.
        for index in range(8):
            name = f"storage-{index}"
            cluster.kill_process(name)
            with open(cluster.directory / name / "process.log", "a") as log_file:
                cluster.child_processes[name] = subprocess.Popen(
                    [EVAC_BINARY, "run", cluster.directory / name / "config.toml"],
                    stderr=log_file,
                    group=GROUP_ID + min(index, 1),
                )
        time.sleep(2)
        cluster.run_command("status", "--wait", "--timeout", "30s")
        volume = cluster.create_volume("scans", 96)
        require_condition(volume.write_all(), "the volume is filled")
        cut_id = cluster.get_disk_ids(server="storage-0")[0]
        disk_id = next(
            disk
            for extent in cluster.get_extents("scans")
            if cut_id in extent["disks"]
            for disk in extent["disks"]
            if disk != cut_id
        )
        if not IS_CONTROL:
            ports = f"{cluster.base_port + 102}-{cluster.base_port + 199}"
            subprocess.run(
                ["nft", "-f", "-"],
                check=True,
                text=True,
                input=(
                    "table inet test { chain output { type filter hook output priority 0; "
                    f"meta skgid {GROUP_ID} tcp dport {ports} drop; "
                    f"meta skgid {GROUP_ID + 1} tcp dport {cluster.base_port + 100} drop; }}; }}\n"
                ),
            )
        volume.start_load(2, 0.05)
        cluster.run_command("sim", "fail" if "--failed" in sys.argv else "degrade", disk_id)

        def is_empty():
            log_message(cluster.get_status(), cluster.format_disks())
            return cluster.get_disk(disk_id)["extent_count"] == 0

        is_drained = wait_until(is_empty, 90, 6)
        volume.stop_load()
        status = cluster.get_json("status")
        log_message(status["checks"], volume.errors[:2])
        return (
            is_drained and volume.verify_all() and not volume.errors,
            (
                f"disk={disk_id} extent_count={cluster.get_disk(disk_id)['extent_count']} "
                f"min_copies={status['min_copies']} "
                f"extents_blocked={status['extents_blocked']} {volume.format_counts()}"
            ),
        )


run_scenario(check_drain)
