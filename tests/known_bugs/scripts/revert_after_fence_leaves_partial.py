"""A revert from the host of a fenced owner fails, and leaves the intact volume partial.

The script follows the command's own advice to run `evac volume fence`. The control also unfences.
"""

import nbd

from fault_cluster import MIB
from local_cluster import SetupError, connect_uri, run_script, start_cluster


def run_scenario(arguments):
    with start_cluster(servers=3, disk_size="64MiB", gateways=2) as cluster:
        cluster.run("volume", "create", "scans", "--size", "1MiB")
        cluster.write_pattern("scans", 1, 0, MIB)
        cluster.run("snapshot", "create", "scans/monday")
        owner_handle = connect_uri(cluster.get_uri("scans"))
        owner_handle.pwrite(bytes([2]) * MIB, 0)
        if (
            "volume fence"
            not in cluster.run("volume", "revert", "scans", "monday", check=False).stderr
        ):
            raise SetupError("the revert of an owned volume does not advise a fence")
        owner = cluster.run_json("volume", "show", "scans")["owner"]
        cluster.run("volume", "fence", "scans")
        if arguments.control:
            cluster.run("volume", "unfence", "scans", owner)
        result = cluster.run("volume", "revert", "scans", "monday", check=False)
        outcome = f"the revert exited with status={result.returncode}"
        try:
            contents = set(cluster.read_contents("scans"))
        except (nbd.Error, SetupError):
            return True, f"{outcome}, and the volume is partial: {result.stderr.strip()}"
        return contents != {2 if result.returncode else 1}, f"{outcome}, and bytes={contents}"


run_script(run_scenario)
