"""Two servers add one blank drive at the same time, and both serve it as a disk of their own.

Two loop devices of one file stand for the two ports, and the second port delays each write by
1 s. The control adds them one after the other. Needs nbdkit and nbdfuse.
"""

import contextlib
import os
import subprocess

from fault_cluster import MIB
from local_cluster import run_script, start_cluster, wait_until


def attach_loop_device(stack, path):
    device = subprocess.run(["losetup", "--find", "--show", path], check=True,
                            capture_output=True, text=True).stdout.strip()
    stack.callback(subprocess.run, ["losetup", "--detach", device])
    return device


def run_scenario(arguments):
    with start_cluster(servers=3, disk_size="128MiB") as cluster, contextlib.ExitStack() as stack:
        drive, mount_point = (cluster.directory.parent / name for name in ("drive.img", "port"))
        drive.touch()
        os.truncate(drive, 128 * MIB)
        mount_point.mkdir()
        subprocess.Popen(["nbdfuse", mount_point, "--command", "nbdkit", "-s", "--exit-with-parent",
                          "--filter=delay", "file", drive, "wdelay=1"])
        stack.callback(subprocess.run, ["umount", "--lazy", mount_point])
        wait_until((mount_point / "nbd").exists, "the mount of nbdfuse", 10)
        devices = [attach_loop_device(stack, path) for path in (mount_point / "nbd", drive)]
        stack.callback(cluster.stop_all)
        slow_addition = cluster.spawn_command(
            "disk", "add", "--server", "storage-0", "--path", devices[0]
        )
        wait_until(lambda: f"formatting disk: path={devices[0]}" in cluster.read_log("storage-0"),
                   "the formatting", 20)
        if arguments.control:
            slow_addition.wait()
        result = cluster.print_command("disk", "add", "--server", "storage-1", "--path", devices[1])
        print(slow_addition.communicate())
        if slow_addition.returncode != 0 or result.returncode != 0:
            return False, f"statuses={slow_addition.returncode, result.returncode}"
        cluster.print_command("disk", "list")
        return True, "both additions have succeeded, so one drive is in service as two disks"


run_script(run_scenario)
