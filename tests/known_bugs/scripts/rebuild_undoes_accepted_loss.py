"""Zeros that were acknowledged after an ordinary `volume accept-loss` must stay.

Three servers stop, their disks are marked as failed, the loss is accepted with an intact map, and
the owner restores the volume: data in even blocks, write-zeroes in odd blocks.
Trigger: the map is lost, and every storage server is started, as docs/map-recovery.md asks.
With --control, the three servers start before the map is lost. With --late, after the rebuild.
"""

import sys
import time

from recovery_harness import BLOCK_SIZE, Cluster, IS_CONTROL, run_scenario, write_version

BLOCK_COUNT = 64


def check_zeros():
    with Cluster() as cluster:
        absent_names = cluster.storage_names[:3]
        absent_ids = cluster.list_disk_ids(*absent_names)
        other_ids = cluster.list_disk_ids(*cluster.storage_names[3:])
        cluster.run_command("settings", "set", "--rebalancing", "off")
        cluster.run_command("disk", "drain", *other_ids, "--wait")
        cluster.create_filled_volume("scans", BLOCK_COUNT, 1)
        time.sleep(2)
        cluster.kill_processes(*absent_names)
        cluster.run_command("disk", "undrain", *other_ids)
        time.sleep(3)
        cluster.run_command("disk", "fail", *absent_ids)
        time.sleep(2)
        cluster.run_and_log("volume", "accept-loss", "scans")
        even_blocks, odd_blocks = range(0, BLOCK_COUNT, 2), range(1, BLOCK_COUNT, 2)
        handle = cluster.connect_volume("scans")
        for index in even_blocks:
            write_version(handle, index, 2)
        for index in odd_blocks:
            handle.zero(BLOCK_SIZE, index * BLOCK_SIZE)
        handle.shutdown()
        assert cluster.count_versions("scans", odd_blocks) == {0: len(odd_blocks)}
        if IS_CONTROL:
            cluster.start_processes(*absent_names)
        time.sleep(4)
        cluster.replace_map()
        if "--late" in sys.argv:
            cluster.run_and_log("map", "reconcile", "--timeout", "40s")
        if not IS_CONTROL:
            cluster.start_processes(*absent_names)
        time.sleep(3)
        cluster.run_and_log("map", "reconcile", "--timeout", "40s")
        time.sleep(3)
        written = cluster.count_versions("scans", even_blocks)
        zeroed = cluster.count_versions("scans", odd_blocks)
        return (
            written == {2: len(even_blocks)} and zeroed == {0: len(odd_blocks)},
            (
                f"versions of written blocks={written}, of zeroed blocks={zeroed} "
                f"checks={cluster.list_check_codes()}"
            ),
        )


run_scenario(check_zeros)
