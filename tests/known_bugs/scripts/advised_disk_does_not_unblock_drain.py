"""One disk of the size that `evac status` names must unblock a drain, also of a reserved volume
with snapshots.

--control takes no snapshots.
"""

from evacuation_harness import (Cluster, IS_CONTROL, MIB, log_message, require_condition,
                                run_scenario, wait_until)


def run_drain():
    with Cluster(servers=3, disks_per_server=1, disk_size="256MiB", extent_size="16MiB") as cluster:
        volume = cluster.create_volume("database", 96, "--reserve")
        for number in range(3):
            require_condition(
                all(volume.write_blocks(index * 16, 16) for index in range(32)),
                "the volume is written",
            )
            if number < 2 and not IS_CONTROL:
                cluster.run_command("snapshot", "create", f"database/day-{number}", "--allow-thin")
        disk_id = cluster.get_disk_ids(server="storage-0")[0]
        cluster.run_command("disk", "drain", disk_id)
        extent_count = len(cluster.get_extents("database"))
        require_condition(
            wait_until(lambda: cluster.get_status()["extents_blocked"] == extent_count, 15),
            "the drain is blocked",
        )
        shortfalls = cluster.get_json("status")["rack_shortfalls"]
        log_message(shortfalls)
        cluster.add_disk("storage-0", "--size", f"{-(-shortfalls[0]['bytes'] // MIB)}MiB")
        is_drained = wait_until(lambda: cluster.is_drained(disk_id), 40, 1)
        return (
            is_drained,
            (
                f"is_drained={is_drained} advice={shortfalls} {cluster.get_status()} "
                f"{cluster.format_disks()}"
            ),
        )


run_scenario(run_drain)
