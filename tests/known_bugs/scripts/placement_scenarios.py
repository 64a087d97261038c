"""A stripe group must use as many disks as docs/placement.md promises."""

import collections

from engine_harness import get_option, run_scenario, wait_until, write_blocks
from media_harness import make_cluster, require_condition


def list_disk_sets(cluster, name="scans"):
    return [set(extent["disks"]) for extent in cluster.get_json("volume", "extents", name)]


def write_volume(cluster, size_mib, name="scans"):
    require_condition(
        wait_until(lambda: cluster.get_status()["moves_active"] == 0, 30), "no move is active"
    )
    cluster.run_command("volume", "create", name, "--size", f"{size_mib}MiB", "--stripe-width", 1)
    handle = cluster.connect_volume(name)
    require_condition(
        not any(write_blocks(handle, range(16 * size_mib), 1, 16).values()), "all writes succeed"
    )
    return handle


def check_batches():
    """Checks the batch limit and the 48 disks of each stripe group of new volumes."""
    with make_cluster(
        get_option("--servers", 12),
        "--racks",
        get_option("--racks", 3),
        disks_per_server=get_option("--disks-per-server", 5),
    ) as cluster:
        wait_until(cluster.is_healthy, 30)
        firmware = {disk["id"]: disk["firmware"] for disk in cluster.get_disks()}
        group_sizes, violation_count = collections.Counter(), 0
        for number in range(10):
            cluster.run_command("volume", "create", f"scans-{number}", "--size", "640MiB")
            sets = list_disk_sets(cluster, f"scans-{number}")
            group_sizes.update(
                len(set().union(*sets[index:index + 16])) for index in range(0, len(sets), 16)
            )
            violation_count += sum(
                len({firmware[disk_id] for disk_id in disks}) < 3 for disks in sets
            )
        return (
            violation_count == 0 and set(group_sizes) == {48},
            f"violation_count={violation_count} group_sizes={dict(group_sizes)}",
        )


run_scenario(check_batches)
