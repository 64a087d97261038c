"""In a maintenance window, an extent that loses a second copy is neither repaired nor readable.

Usage: second_loss_in_window_is_not_repaired.py [--control]
A server is stopped inside an approved window, and one disk of another server dies. After 45 s the
    dead disk must hold
no recorded copy, and every block must be readable. --control keeps the server running.
"""


from evacuation_harness import (
    Cluster,
    IS_CONTROL,
    log_message,
    require_condition,
    run_scenario,
    wait_until,
)


def check_repair():
    with Cluster(servers=6, disks_per_server=1) as cluster:
        volume = cluster.create_volume("scans", 16, io_timeout=5)
        require_condition(volume.write_all(), "the volume is filled")
        stopped_id, dead_id, _ = cluster.get_extents("scans")[0]["disks"]
        server = cluster.get_disk(stopped_id)["server"]
        cluster.run_command("maintenance", "start", "--server", server, "--wait")
        if not IS_CONTROL:
            cluster.kill_process(server)
            require_condition(
                wait_until(lambda: cluster.get_disk_ids(state="offline"), 10),
                f"{server} is offline",
            )
        cluster.run_command("sim", "fail", dead_id)
        is_repaired = wait_until(lambda: cluster.get_disk(dead_id)["extent_count"] == 0, 45, 1)
        is_readable = volume.verify_all()
        status = cluster.get_status()
        log_message(status, volume.errors[:1])
        return (
            is_repaired and is_readable,
            (
                f"min_copies={status['min_copies']} "
                f"extents_blocked={status['extents_blocked']} {volume.format_counts()}"
            ),
        )


run_scenario(check_repair)
