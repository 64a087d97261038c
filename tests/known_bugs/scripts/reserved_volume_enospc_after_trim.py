"""In a full cluster of hard disks, a reserved volume gets ENOSPC for a block that it just trimmed.

The control waits 3 s after each trim, until the write log has destaged it.
"""

import collections
import time

from fault_cluster import BLOCK_SIZE, MIB
from local_cluster import SetupError, run_script, start_cluster, try_write

BLOCK = b"r" * BLOCK_SIZE


def run_scenario(arguments):
    with start_cluster(disks_per_server=2, disk_model="hdd", extent_size=None) as cluster:
        cluster.run("sim", "timing", "off")
        cluster.create_filled_volume("reserved", 16 * MIB, "--reserve")
        cluster.run("volume", "create", "thin", "--size", "1GiB")
        handle, thin_handle = cluster.connect("reserved"), cluster.connect("thin")
        refusal_count = 0
        for offset in range(0, thin_handle.get_size(), MIB):
            refusal_count = refusal_count + 1 if try_write(thin_handle, BLOCK * 16, offset) else 0
            if refusal_count == 16:
                break
        cluster.run("sim", "timing", "on")
        time.sleep(5)
        results = collections.Counter()
        for offset in range(0, 20 * 12 * BLOCK_SIZE, 12 * BLOCK_SIZE):
            # An overwrite needs no space, and lets the disks bind to their rings.
            if error := try_write(handle, BLOCK, offset):
                raise SetupError(f"the overwrite at {offset=} failed with {error=}")
            handle.trim(BLOCK_SIZE, offset)
            time.sleep(3 if arguments.control else 0)
            error = try_write(handle, BLOCK, offset)
            results[error or "success"] += 1
            if error:
                break
        return bool(error), f"writes after an acknowledged trim: {dict(results)}"


run_script(run_scenario)
