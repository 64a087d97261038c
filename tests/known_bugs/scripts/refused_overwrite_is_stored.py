"""After a snapshot, an overwrite of a reserved volume gets ENOSPC, and takes effect.

One of three servers is full. Half of every extent of the volume is unwritten, and the other half is
overwritten after a snapshot, one block at a time. The control uses a thin volume.
"""

import time

import nbd

from fault_cluster import BLOCK_SIZE, MIB
from local_cluster import SetupError, run_script, start_cluster

VOLUME_SIZE, EXTENT_SIZE = 32 * MIB, 4 * MIB


def try_write(handle, data, offset):
    try:
        handle.pwrite(data, offset)
    except nbd.Error as error:
        if error.errno != "ENOSPC":
            raise
        return False
    return True


def run_scenario(arguments):
    with start_cluster(servers=3, disk_size="128MiB", extent_size="4MiB", gateways=2) as cluster:
        for disk in cluster.run_json("disk", "list"):
            if disk["server"] != "storage-0":
                cluster.run("disk", "add", "--server", disk["server"], "--size", "256MiB")
                cluster.run("disk", "drain", disk["id"], "--wait")
                cluster.run("disk", "remove", disk["id"])
        cluster.run("volume", "create", "scans", "--size", "32MiB", "--stripe-width", 1,
                    "--extent-size", "4MiB", *([] if arguments.control else ["--reserve"]))
        cluster.run("volume", "create", "filler", "--size", "128MiB")
        offsets = [start + index * BLOCK_SIZE for start in range(0, VOLUME_SIZE, EXTENT_SIZE)
                   for index in range(2)]
        with cluster.open_connection("scans") as handle:
            for start in range(0, VOLUME_SIZE, EXTENT_SIZE):
                handle.pwrite(bytes([1]) * (EXTENT_SIZE // 2), start)
        cluster.run("snapshot", "create", "scans/monday", "--allow-thin")
        with cluster.open_connection("filler") as handle:
            if all(try_write(handle, bytes([2]) * BLOCK_SIZE, offset)
                   for offset in range(0, handle.get_size(), BLOCK_SIZE)):
                raise SetupError("the filler has not filled the cluster")
        time.sleep(3)
        with cluster.open_connection("scans") as handle:
            # The responses tell this client which disk is nearly full.
            for _ in range(4):
                handle.pread(VOLUME_SIZE, 0)
            refused = [offset for offset in offsets
                       if not try_write(handle, bytes([3]) * BLOCK_SIZE, offset)]
            stored = [offset for offset in refused if handle.pread(BLOCK_SIZE, offset)[0] == 3]
        return bool(stored), (f"{len(refused)} of {len(offsets)} overwrites got ENOSPC, and "
                              f"{len(stored)} of those are read afterwards")


run_script(run_scenario)
