"""`disk drain` exits with 0 while three of five servers are down. A plain rebuild misses the other
two. They return, and the operator runs `map reconcile`.

--control starts every server before the rebuild.
"""

import time

from recovery_harness import IS_CONTROL, Cluster, run_scenario


def run_rebuild():
    with Cluster(servers=5, disks_per_server=2, grace_period="1h") as cluster:
        cluster.create_filled_volume("scans", 128, 1)
        outdated_names, current_names = cluster.storage_names[:3], cluster.storage_names[3:]
        disk_id = cluster.list_disk_ids(current_names[0])[0]
        time.sleep(2)
        cluster.kill_processes(*outdated_names)
        assert cluster.run_and_log("disk", "drain", disk_id).returncode == 0
        cluster.kill_processes(*current_names)
        cluster.replace_map()
        cluster.start_processes(*(cluster.storage_names if IS_CONTROL else outdated_names))
        cluster.run_and_log("map", "reconcile", "--timeout", "25s")
        if not IS_CONTROL:
            cluster.start_processes(*current_names)
        time.sleep(3)
        assert cluster.run_and_log("map", "reconcile").returncode == 0
        states = {disk["id"]: disk["state"] for disk in cluster.get_json("disk", "list")}
        return (states[disk_id] in ("draining", "drained"),
                f"state={states[disk_id]} checks={cluster.list_check_codes()}")


run_scenario(run_rebuild)
