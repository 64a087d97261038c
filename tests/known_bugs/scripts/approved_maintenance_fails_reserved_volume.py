"""`maintenance start` must refuse an outage in which a reserved volume gets ENOSPC.

The only free space is on a second disk of one server, which holds a copy of most extents already.
--control gives each of the three remaining servers such a disk.
"""

import time

from evacuation_harness import Cluster, IS_CONTROL, log_message, require_condition, run_scenario


def run_outage():
    with Cluster(servers=4, disks_per_server=1) as cluster:
        cluster.run_command("settings", "set", "--rebalancing", "off")
        volume = cluster.create_volume("reserved", 72, "--reserve")
        require_condition(volume.write_all(), "the volume is filled")
        for index in range(1, 4 if IS_CONTROL else 2):
            cluster.add_disk(f"storage-{index}", "--size", "128MiB")
        time.sleep(2)
        result = cluster.run_command("maintenance", "start", "--server", "storage-0", check=False)
        log_message(result.returncode, result.stdout, result.stderr, cluster.format_disks())
        if result.returncode != 0:
            return True, "the outage is refused"
        cluster.kill_process("storage-0")
        for index in range(0, volume.block_count, 16):
            if not volume.write_blocks(index, 16):
                break
        return (
            not volume.errors,
            f"the outage is approved; {volume.format_counts()} {volume.errors[:1]}",
        )


run_scenario(run_outage)
