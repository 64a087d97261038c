"""Steps that several scripts about moves share."""

from evacuation_harness import IS_CONTROL, require_condition, wait_until

PLANNED_MOVE_LIMIT = 0.82


def pause_during_move(cluster, name):
    """Drains a member of the first extent. The control pauses before the move starts."""
    member_ids = cluster.get_extents(name)[0]["disks"]
    cluster.run_command("sim", "slow", *cluster.get_disk_ids(), "--latency", "30ms")
    if IS_CONTROL:
        cluster.run_command("evacuation", "pause")
    cluster.run_command("disk", "drain", member_ids[0])
    if not IS_CONTROL:
        require_condition(wait_until(lambda: cluster.get_extents(name)[0]["moving"], 10, 0.01),
                          "the move starts")
        cluster.run_command("evacuation", "pause")
    cluster.run_command("sim", "heal", *cluster.get_disk_ids())
    require_condition(cluster.get_extents(name)[0]["disks"] == member_ids,
                      "the pause precedes the cutover")


def check_relief_of_disks(cluster, disk_ids, timeout):
    """Adds an empty disk to three servers, and returns the result line for `disk_ids`."""
    for index in range(3):
        cluster.add_disk(f"storage-{index}")
    has_room = wait_until(
        lambda: max(map(cluster.get_fill_level, disk_ids)) <= PLANNED_MOVE_LIMIT, timeout, 1)
    return has_room, f"{has_room=} {timeout=} {cluster.get_status()} {cluster.format_disks()}"
