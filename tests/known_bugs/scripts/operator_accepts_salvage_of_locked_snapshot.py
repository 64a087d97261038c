"""An `operator` certificate must not give up a locked snapshot with `disk accept-salvage`.

All three disks return with images from before the snapshot. The control keeps the disks.
"""

import shutil
import signal
import time

from fault_cluster import MIB
from local_cluster import poll_until, run_script, start_cluster


def run_scenario(arguments):
    with start_cluster(disk_size="64MiB", tls=True) as cluster:
        servers, disks = cluster.list_process_names("storage"), cluster.list_disks()

        def copy_disks(source_suffix, target_suffix):
            cluster.kill_processes(*servers, signal_number=signal.SIGTERM)
            for disk in [] if arguments.control else disks:
                shutil.copy(disk["path"] + source_suffix, disk["path"] + target_suffix)
            cluster.start_processes(*servers)

        cluster.create_filled_volume("scans", MIB)
        copy_disks("", ".old")
        cluster.wait_until_healthy()
        cluster.write_pattern("scans", 2, 0, MIB)
        cluster.run("snapshot", "create", "scans/locked", "--lock", "30d")
        # The disks renew their incarnations every 10 s, which exposes the images.
        time.sleep(22)
        copy_disks(".old", "")
        is_accepted = poll_until(lambda: cluster.print_command(
            "disk", "accept-salvage", disks[0]["id"]).returncode == 0, 20, 2)
        state = cluster.list_snapshots("scans")[0]["state"]
        return state != "ready", f"{is_accepted=}; the locked snapshot has {state=}"


run_script(run_scenario)
