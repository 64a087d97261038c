"""`used_bytes` while a copy is outdated."""

import os
from concurrent.futures import ThreadPoolExecutor

from harness.cluster import MIB
from harness.polling import wait_until
from volume_data import write_contents


def test_copy_that_catches_up_is_not_counted(start_cluster):
    def check_sizes():
        is_caught_up = start.done() and cluster.get_status()["moves_active"] == 0
        for volume in (cluster.run_json("volume", "show", "scans"),
                       *cluster.run_json("volume", "list")):
            assert volume["unreachable_extents"] > 0 or volume["used_bytes"] == 32 * MIB
        return is_caught_up and volume["unreachable_extents"] == 0

    cluster = start_cluster(grace_period="10m")
    cluster.create_volume("scans", "32MiB")
    # Among equal copies, that with the lowest id is counted.
    disk_id = min(cluster.locate_block("scans", 0)["disks"], key=lambda name: (len(name), name))
    server = cluster.get_disk(disk_id)["server"]
    cluster.run("sim", "slow", disk_id, "--latency", "50ms")
    cluster.kill_processes(server)
    write_contents(cluster.connect("scans"), os.urandom(32 * MIB))
    with ThreadPoolExecutor() as executor:
        start = executor.submit(cluster.start_process, server)
        wait_until(check_sizes, "the end of the catch-up")
        start.result()
