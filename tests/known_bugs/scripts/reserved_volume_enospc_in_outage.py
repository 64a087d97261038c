"""A reserved volume gets ENOSPC while one server is down, also on extents that have no copy on it.

A thin volume fills the cluster, and a server stops without a maintenance window, which the cluster
would refuse. The reserved volume is then written whole: first the extents with a copy on that
server, then the others.

Usage: reserved_volume_enospc_in_outage.py [--control]   (--control keeps the server running)
"""


import nbd
from cluster_harness import (
    BLOCK_SIZE,
    Cluster,
    IS_CONTROL,
    MIB,
    log_message,
    make_block,
    run_case,
    wait_until,
)

BLOCKS_PER_EXTENT = MIB // BLOCK_SIZE


def write_extents(handle, extent_indexes, version, maximum_failure_count):
    """Returns the indexes of the written extents and of those that got ENOSPC."""
    written_indexes, refused_indexes = [], []
    for index in extent_indexes:
        try:
            for block_index in range(index * BLOCKS_PER_EXTENT, (index + 1) * BLOCKS_PER_EXTENT):
                handle.pwrite(make_block(block_index, version), block_index * BLOCK_SIZE)
            written_indexes.append(index)
        except nbd.Error as error:
            if error.errno != "ENOSPC":
                raise
            refused_indexes.append(index)
            if len(refused_indexes) == maximum_failure_count:
                break
    return written_indexes, refused_indexes


def format_fill_levels(cluster):
    return " ".join(
        f"{100 * (disk['used_bytes'] + disk['held_bytes']) / disk['capacity_bytes']:.1f}%"
        for disk in cluster.get_disks().values()
    )


def run_test():
    with Cluster(servers=6, grace_period="10m") as cluster:
        cluster.run_command("settings", "set", "--rebalancing", "off")
        cluster.run_command(
            "volume", "create", "reserved", "--size", "48MiB", "--reserve", "--stripe-width", 1
        )
        cluster.run_command("volume", "create", "thin", "--size", "128MiB", "--stripe-width", 1)
        thin = cluster.connect_volume("thin")
        thin_indexes, _ = write_extents(thin, range(128), 1, 6)
        wait_until(lambda: cluster.get_status()["moves_active"] == 0, 20)
        log_message(
            f"the thin volume has {len(thin_indexes)} MiB; used and held:"
            f" {format_fill_levels(cluster)}"
        )
        stopped_id = next(
            disk["id"] for disk in cluster.get_disks().values() if disk["server"] == "storage-0"
        )
        extents = cluster.get_json("volume", "extents", "reserved")
        affected = [index for index, extent in enumerate(extents) if stopped_id in extent["disks"]]
        unaffected = [index for index in range(len(extents)) if index not in affected]
        if not IS_CONTROL:
            cluster.kill_processes("storage-0")

        reserved = cluster.connect_volume("reserved")
        _, affected_refusals = write_extents(reserved, affected, 1, 48)
        _, unaffected_refusals = write_extents(reserved, unaffected, 1, 48)
        log_message(f"used and held: {format_fill_levels(cluster)}", cluster.get_status())
        return (
            not affected_refusals and not unaffected_refusals,
            (
                f"ENOSPC on {len(affected_refusals)} of {len(affected)} reserved extents with a"
                f" copy on storage-0, and on {len(unaffected_refusals)} of"
                f" {len(unaffected)} without one"
            ),
        )


run_case(run_test)
