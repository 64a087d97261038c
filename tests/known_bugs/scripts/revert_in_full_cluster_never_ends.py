"""A revert whose result needs no more space fails for good in a full cluster, and locks the volume.

After the only snapshot, the first quarter of the volume is trimmed and the second half is written.
A revert frees twice what it writes, but writes first. The control exchanges the two ranges' order.
"""

import nbd

from fault_cluster import MIB
from local_cluster import SetupError, run_script, start_cluster

VOLUME_SIZE = 256 * MIB
OLD_SIZE, NEW_SIZE = 72 * MIB, 128 * MIB


def run_scenario(arguments):
    old_offset, new_offset = (NEW_SIZE, 0) if arguments.control else (0, VOLUME_SIZE - NEW_SIZE)
    with start_cluster(servers=3, disk_size="256MiB", gateways=2) as cluster:
        for name in "scans", "filler":
            cluster.run("volume", "create", name, "--size", "256MiB", "--stripe-width", 1)
        cluster.write_pattern("scans", 1, old_offset, OLD_SIZE)
        cluster.run("snapshot", "create", "scans/monday")
        with cluster.open_connection("scans") as handle:
            handle.trim(OLD_SIZE, old_offset)
        cluster.write_pattern("scans", 2, new_offset, NEW_SIZE)
        try:
            cluster.write_pattern("filler", 3, 0, VOLUME_SIZE)
            raise SetupError("the filler has not filled the cluster")
        except nbd.Error:
            pass
        for attempt in range(1, 4):
            result = cluster.run(
                "volume", "revert", "scans", "monday", "--discard-changes", check=False
            )
            if result.returncode == 0:
                return False, f"the revert has succeeded in attempt={attempt}"
            if "volume_partial" not in cluster.list_check_codes():
                return False, f"the revert was refused: {result.stderr.strip()}"
        print(result.stderr.strip().splitlines()[-1])
        print(cluster.run("snapshot", "delete", "scans/monday", check=False).stderr.strip())
        return (
            True,
            (
                "three reverts have failed, and the volume stays partial, although the result "
                f"would free {(NEW_SIZE - OLD_SIZE) // MIB} MiB and there is no other snapshot"
            ),
        )


run_script(run_scenario)
