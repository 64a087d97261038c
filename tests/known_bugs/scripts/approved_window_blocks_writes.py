"""`maintenance start` approves a stop after which only one of three racks runs, so writes wait.

rack-a and rack-b have one server each, and rack-c has three. The server of rack-a is offline, and
its extents have been repaired. The control puts one of the three servers into rack-b.
"""

import signal
import time

from fault_cluster import BLOCK_SIZE, MIB
from local_cluster import (connect_uri, replace_setting, run_script, run_with_timeout,
                           start_cluster, wait_until)


def run_scenario(arguments):
    with start_cluster(servers=5, grace_period="2s", disk_size="128MiB") as cluster:
        servers = cluster.list_process_names("storage")
        racks = ["a", "b", "b" if arguments.control else "c", "c", "c"]
        cluster.kill_processes(*servers)
        for server, rack in zip(servers, racks):
            replace_setting(cluster.directory / server / "config.toml", "rack", f"rack-{rack}")
        cluster.start_processes(*servers)
        cluster.wait_until_healthy()
        cluster.run("volume", "create", "scans", "--size", "8MiB")
        cluster.write_pattern("scans", 1, 0, 8 * MIB)
        cluster.kill_processes(servers[0])
        wait_until(lambda: cluster.list_disks(server=servers[0])[0]["extent_count"] == 0,
                   "the repair of the offline server")
        wait_until(lambda: cluster.get_status().get("min_copies") == 3, "min_copies=3")
        time.sleep(3)
        print("checks:", cluster.list_check_codes())
        handle = connect_uri(cluster.get_uri("scans"))
        handle.pwrite(bytes([2]) * BLOCK_SIZE, 0)
        if cluster.print_command("maintenance", "start", "--server", servers[1]).returncode != 0:
            return False, "the window was refused"
        cluster.kill_processes(servers[1], signal_number=signal.SIGTERM)

        def write_volume():
            for offset in range(0, 8 * MIB, MIB):
                handle.pwrite(bytes([3]) * BLOCK_SIZE, offset)
            return "acknowledged"
        result = run_with_timeout(write_volume, 40)
        cluster.print_command("status")
        return result != "acknowledged", (f"the window was approved, and after 40 s in it the "
                                          f"writes have result={result}")


run_script(run_scenario)
