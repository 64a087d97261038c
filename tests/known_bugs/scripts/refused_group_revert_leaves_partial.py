"""A group revert that is refused for one damaged snapshot makes another, intact volume partial.

All disks of the volume `log` are destroyed, and its loss is accepted. The control reverts only
`log`.
"""

import nbd

from fault_cluster import MIB
from local_cluster import SetupError, run_script, start_cluster, wait_until


def list_volume_disks(cluster, name):
    return set(cluster.run_json("volume", "locate", name, "--block", 0)["disks"])


def run_scenario(arguments):
    with start_cluster(servers=6, disk_size="64MiB", gateways=2) as cluster:
        cluster.run("volume", "create", "log", "--size", "1MiB")
        lost_disks = list_volume_disks(cluster, "log")
        for _ in range(30):
            cluster.run("volume", "create", "data", "--size", "1MiB")
            if len(list_volume_disks(cluster, "data") & lost_disks) < 2:
                break
            cluster.run("volume", "delete", "data", "--purge")
        else:
            raise SetupError("no placement separates the two volumes")
        cluster.run("group", "create", "db", "data", "log")
        for name in "data", "log":
            cluster.write_pattern(name, 1, 0, MIB)
        cluster.run("snapshot", "create", "db/monday")
        cluster.write_pattern("data", 2, 0, MIB)
        cluster.run("sim", "fail", *lost_disks)
        wait_until(lambda: "lost_extents" in cluster.list_check_codes(), "the check lost_extents")
        cluster.run("volume", "accept-loss", "log")
        states = {row["volume"]: row["state"] for row in cluster.list_snapshots("db")}
        if states != {"data": "ready", "log": "damaged"}:
            raise SetupError(f"the snapshots have states={states}")
        target = "log" if arguments.control else "db"
        for _ in range(2):
            result = cluster.run(
                "volume", "revert", target, "monday", "--discard-changes", check=False
            )
            print(f"revert: status={result.returncode} {result.stderr.strip()}")
        if result.returncode == 0:
            return True, "the revert to a damaged snapshot has succeeded"
        try:
            contents = set(cluster.read_contents("data"))
        except (nbd.Error, SetupError) as error:
            return True, f"the revert was refused twice, and `data` cannot be opened: {error}"
        return contents != {2}, f"the revert was refused, and `data` reads bytes={contents}"


run_script(run_scenario)
