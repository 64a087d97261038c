"""Trim records that snapshots retain fill the disks' index, so other volumes get ENOSPC.

A scratch volume is written and trimmed between snapshots. Each round retains one trim record for
each block, and no data. With --reserved, the scratch volume and the victim are reserved volumes.
The control takes only the first snapshot.
"""

import nbd

from fault_cluster import BLOCK_SIZE, MIB
from local_cluster import poll_until, run_script, start_cluster

ROUND_COUNT = 72


def add_arguments(parser):
    parser.add_argument("--reserved", action="store_true")
    parser.add_argument("--empty", action="store_true", help="no snapshot retains any data")
    parser.add_argument("--drain", action="store_true", help="drain one of four disks at the end")
    parser.add_argument("--disk-mib", type=int, default=256)


def run_scenario(arguments):
    scratch_size, victim_size = arguments.disk_mib // 4 * MIB, arguments.disk_mib // 8 * MIB
    with start_cluster(
        servers=4 if arguments.drain else 3, disk_size=f"{arguments.disk_mib}MiB", gateways=2
    ) as cluster:
        flags = ["--reserve"] * arguments.reserved
        cluster.run("volume", "create", "scratch", "--size", f"{scratch_size // MIB}MiB", *flags)
        cluster.run("volume", "create", "victim", "--size", f"{victim_size // MIB}MiB", *flags)
        if not arguments.empty:
            cluster.write_pattern("scratch", 1, 0, scratch_size)
        snapshot_count = 0
        with cluster.open_connection("scratch") as handle:
            for round_index in range(ROUND_COUNT):
                if round_index == 0 or not arguments.control:
                    result = cluster.run("snapshot", "create", f"scratch/s{round_index}",
                                         "--allow-thin", check=False)
                    if result.returncode != 0:
                        print(f"round={round_index}: {result.stderr.strip()}")
                        break
                    snapshot_count += 1
                try:
                    for offset in range(0, scratch_size, 4 * MIB):
                        handle.pwrite(bytes([2]) * 4 * MIB, offset)
                        handle.trim(4 * MIB, offset)
                except nbd.Error as error:
                    print(f"round={round_index} on the scratch volume: {error}")
                    break
        status = cluster.get_status()
        disks = cluster.run_json("disk", "list")
        used_share = max(disk["used_bytes"] for disk in disks) / (arguments.disk_mib * MIB)
        state = (
            f"snapshot_count={snapshot_count} used_share={used_share:.0%} "
            f"health={status['health']} checks={[check['code'] for check in status['checks']]}"
        )
        if arguments.drain:
            cluster.run("disk", "drain", "disk-1")
            is_drained = poll_until(
                lambda: cluster.run_json("disk", "list")[0]["state"] == "drained", 90
            )
            print(cluster.run("status", check=False).stdout)
            return not is_drained, f"is_drained={is_drained} within timeout=90s: {state}"
        with cluster.open_connection("victim") as handle:
            for offset in range(0, victim_size, BLOCK_SIZE):
                try:
                    handle.pwrite(bytes([3]) * BLOCK_SIZE, offset)
                except nbd.Error as error:
                    kind = "reserved" if arguments.reserved else "thin"
                    return True, (f"another {kind} volume without snapshots got {error.errno} at "
                                  f"block={offset // BLOCK_SIZE}: {state}")
        return False, f"the other volume was written whole: {state}"


run_script(run_scenario, add_arguments)
