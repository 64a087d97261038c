"""`evac status` withholds a real critical status while some other server's heartbeat is late.

Two servers of an extent are down. Two further servers, which hold no extent, are paused in turn for
1.1 s, as a large fleet has late heartbeats. The control has no pauses.
"""

import os
import signal
import threading
import time

from fault_cluster import MIB
from local_cluster import run_script, start_cluster, wait_until


def run_scenario(arguments):
    with start_cluster(servers=9, grace_period="10m", disk_size="128MiB") as cluster:
        servers = cluster.list_process_names("storage")
        spare_disk_ids = [disk["id"] for disk in cluster.list_disks()
                          if disk["server"] in servers[3:]]
        cluster.run("disk", "drain", *spare_disk_ids, "--wait")
        cluster.run("volume", "create", "scans", "--size", "1MiB")
        cluster.write_pattern("scans", 1, 0, MIB)
        cluster.kill_processes(*servers[:2])
        wait_until(lambda: cluster.get_status().get("min_copies") == 1, "min_copies=1")
        time.sleep(3)
        pids = [cluster.get_pids()[name] for name in servers[3:]]
        is_stopping = threading.Event()

        def pause_server(pid, delay):
            is_stopping.wait(delay)
            while not is_stopping.is_set():
                os.kill(pid, signal.SIGSTOP)
                time.sleep(1.1)
                os.kill(pid, signal.SIGCONT)
                time.sleep(0.4)
        threads = [threading.Thread(target=pause_server, args=(pid, index * 0.25))
                   for index, pid in enumerate([] if arguments.control else pids)]
        for thread in threads:
            thread.start()
        time.sleep(2)
        results = []
        for _ in range(3):
            start_time = time.monotonic()
            status = cluster.get_status()
            results.append((status.get("min_copies"), [check["code"] for check in status["checks"]],
                            round(time.monotonic() - start_time, 1)))
        is_stopping.set()
        for thread in threads:
            thread.join()
        return (
            all(result[0] is None for result in results),
            f"min_copies, checks, seconds: {results}",
        )


run_script(run_scenario)
