"""Without a fault, a client must not fill a disk beyond 87.5%, and its extent must not become
blocked.

Snapshots make one extent of 16 MiB fill one of its three disks. A further disk has room for 16 MiB,
but not for the 112 MiB that the extent stores. The client goes on overwriting. --control leaves
that further disk out.
"""

import time

from evacuation_harness import (Cluster, IS_CONTROL, log_message, require_condition, run_scenario,
                                wait_until)

CLIENT_LIMIT = 0.875


def run_overwrites():
    with Cluster(servers=3, disks_per_server=1, disk_size="128MiB", extent_size="16MiB") as cluster:
        full_id = cluster.get_disk_ids(server="storage-0")[0]
        for server in ("storage-1", "storage-2"):
            cluster.run_command("disk", "drain", *cluster.get_disk_ids(server=server))
            cluster.add_disk(server, "--size", "256MiB")
        volume = cluster.create_volume("database", 16, "--stripe-width", 1)
        for number in range(7):
            require_condition(volume.write_all(), f"the volume is written: {volume.errors}")
            cluster.run_command("snapshot", "create", f"database/day-{number}")
        if not IS_CONTROL:
            cluster.add_disk("storage-0", "--size", "64MiB")
        time.sleep(1)
        log_message(cluster.format_disks())
        acknowledged_indices = []
        for index in range(0, volume.block_count, 16):
            if volume.write_blocks(index, 16):
                acknowledged_indices.append(index)
            time.sleep(0.5)
            log_message(f"acknowledged_count={len(acknowledged_indices)}", cluster.format_disks())
            if len(volume.errors) > 1:
                break
        is_moving = not wait_until(lambda: not cluster.get_extents("database")[0]["moving"], 15)
        log_message(cluster.get_extents("database"), cluster.run_command("status").stdout)
        error_count = len(volume.errors)
        for index in acknowledged_indices[:2]:
            volume.write_blocks(index)
        volume.verify_all()
        fill_level, status = cluster.get_fill_level(full_id), cluster.get_status()
        return (
            fill_level <= CLIENT_LIMIT and not is_moving and not status["extents_blocked"],
            (
                f"fill_level={fill_level:.3f} is_moving={is_moving} "
                f"acknowledged_count={len(acknowledged_indices)} "
                f"overwrite_errors={volume.errors[error_count:]} {volume.format_counts()} {status}"
            ),
        )


run_scenario(run_overwrites)
