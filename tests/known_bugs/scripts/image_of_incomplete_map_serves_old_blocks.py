"""etcd is imaged after a rebuild that has missed servers. --control misses none."""

import os
import signal
import subprocess
import time

from recovery_harness import (
    CONTROLLER_NAMES, ETCD_NAMES, IS_CONTROL, Cluster, log_message, run_scenario, wait_until,
)

BLOCKS = range(16)
READ_PROGRAM = """
import sys, nbd, recovery_harness
handle = nbd.NBD()
handle.connect_uri(sys.argv[1])
print(recovery_harness.read_version(handle, 0))
"""


def stop_processes(cluster, names):
    cluster.signal_processes(names, signal.SIGTERM)
    assert wait_until(
        lambda: not any(cluster.get_processes()[name]["pid"] for name in names),
        30,
    )


def read_first_block(cluster):
    """Uses a child process, because an open waits while the map is unconfirmed."""
    uri = f"nbd://127.0.0.1:{cluster.base_port + 20}/scans"
    try:
        result = subprocess.run(
            ["/usr/bin/python3", "-c", READ_PROGRAM, uri], capture_output=True, text=True,
            timeout=12, cwd=os.path.dirname(os.path.abspath(__file__)),
        )
        return result.stdout.strip() or result.stderr[-350:]
    except subprocess.TimeoutExpired:
        return "timeout"


def run_restore():
    with Cluster(servers=7) as cluster:
        cluster.create_filled_volume("scans", len(BLOCKS), 1)
        servers = {disk["id"]: disk["server"] for disk in cluster.get_json("disk", "list")}
        members = cluster.get_json("volume", "locate", "scans", "--block", "0")["disks"]
        outdated_names = [servers[disk] for disk in members[:2]]
        outdated_names.append(next(servers[disk] for disk in servers if disk not in members))
        current_names = [name for name in cluster.storage_names if name not in outdated_names]
        time.sleep(2)
        missed_names = [name for name in current_names if name != servers[members[2]]][:3]
        if not IS_CONTROL:
            cluster.kill_processes(*missed_names)
        cluster.replace_map()
        cluster.run_and_log("map", "reconcile", "--allow-incomplete")
        time.sleep(3)
        stop_processes(cluster, CONTROLLER_NAMES)
        stop_processes(cluster, ["gateway-0", *cluster.storage_names])
        cluster.kill_processes(*ETCD_NAMES)
        image_directory = os.path.join(cluster.root, "image")
        os.mkdir(image_directory)
        for name in ETCD_NAMES:
            subprocess.run(["cp", "-a", "--sparse=always", cluster.get_data_directory(name),
                            os.path.join(image_directory, name)], check=True)

        cluster.start_processes(*ETCD_NAMES)
        cluster.start_processes(*CONTROLLER_NAMES)
        cluster.start_processes(*current_names, "gateway-0")
        time.sleep(3)
        cluster.run_and_log("map", "reconcile")
        cluster.run_command("disk", "fail", *members[:2])
        cluster.run_command("disk", "wait", *members[:2], timeout=30)
        cluster.write_blocks("scans", BLOCKS, 2)
        log_message("acknowledged:", cluster.count_versions("scans", BLOCKS))
        cluster.kill_processes(*current_names, "gateway-0")
        cluster.replace_map("image")
        cluster.start_processes(*outdated_names, "gateway-0")
        time.sleep(3)
        log_message(read_first_block(cluster), cluster.list_check_codes())
        time.sleep(4)
        version = read_first_block(cluster)
        return version != "1", f"3 of 7 servers run; acknowledged version=2, read version={version}"


run_scenario(run_restore)
