"""An attachment must resume if its process is killed while the device grows.

Usage: kill_during_growth_deadlocks_device.py [--kernel=6.12|6.1] [--control] [--verbose]
The volume grows, and the storage servers pause with a read in progress. The serving process is
killed, and the servers continue. `--control` leaves the growth out.
"""

import os
import signal
import time

from nbd_harness import IS_CONTROL, boot_guest, run_case, start_cluster, wait_until

READ = "dd if=/run/evacstore/volumes/scans of=/dev/null count=1 iflag=direct status=none"


def check_restart():
    with start_cluster("--tls", servers=3, gateways=1) as cluster, boot_guest(
        cluster, "6.12"
    ) as guest:
        cluster.run("volume", "create", "scans", "--size", "16MiB")
        guest.run("evac volume attach scans")
        pid = guest.get_serving_pid("scans")
        server_pids = cluster.get_pids("storage").values()
        guest.run(f": >/run/reads; ( (while {READ}; do echo >>/run/reads; done) & )")
        if not IS_CONTROL:
            # The pause only makes the process learn the size after the servers have stopped.
            guest.run(f"kill -STOP {pid}; sleep 2")
            cluster.run("volume", "grow", "scans", "--size", "32MiB")
        for server_pid in server_pids:
            os.kill(server_pid, signal.SIGSTOP)
        try:
            guest.run(f"kill -CONT {pid}")
            time.sleep(8)
            guest.run(f"kill -KILL {pid}")
        finally:
            for server_pid in server_pids:
                os.kill(server_pid, signal.SIGCONT)
        cluster.run("status", "--wait")
        read_count = int(guest.run("wc -l </run/reads"))
        if wait_until(lambda: int(guest.run("wc -l </run/reads")) > read_count, 40):
            return True, "the reads continued"
        stack = guest.try_run(f"cat /proc/{pid}/task/*/stack | sed 's/^[^ ]* //; s/+.*//'")[1]
        guest.run("( (evac volume detach scans --force; echo status=$?) >/run/detach 2>&1 & )")
        time.sleep(10)
        return (
            False,
            (
                f"no read for 40 s; stack of the killed process={stack.split()[:4]}; "
                f"detach --force after 10 s: {guest.run('cat /run/detach') or 'hangs'}"
            ),
        )


run_case(check_restart)
