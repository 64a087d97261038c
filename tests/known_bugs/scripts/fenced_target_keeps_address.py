"""An iSCSI target machine that has lost the cluster keeps the floating address after the failover.
An initiator that resolves the address again reaches either machine, and its reads hang on that one.

`--control` cuts off the machine's link to the initiators too, as a failure of the machine does.
"""

import contextlib
import os
import subprocess
from concurrent.futures import ThreadPoolExecutor

from connector_harness import boot_guest, start_connector_cluster
from fault_cluster import IS_CONTROL, run_case
from local_cluster import poll_until

ADDRESS = "192.0.2.10"
TARGET_NAME, INITIATOR_NAME = "iqn.2027-01.org.example:scans", "iqn.2027-01.org.example:host"
TARGET = (f"ADDRESS={ADDRESS} INTERFACE=eth1 TARGET_NAME={TARGET_NAME} INITIATORS={INITIATOR_NAME} "
          f"{os.getcwd()}/packaging/evac-target")
READ_COUNT = 10


def run_shell(script):
    return subprocess.run(["sh", "-ec", script], check=True, capture_output=True, text=True).stdout


def start_target(guest):
    """Repeats `run` and `stop` as the unit does, and returns once the machine serves."""
    guest.run(f"(until {TARGET} run iscsi scans; do {TARGET} stop iscsi scans; sleep 5; done "
              ">/run/target.log 2>&1 &); "
              "until grep -qs 'serving volume' /run/target.log; do sleep 0.5; done", 150)


def try_read():
    """Returns whether a new session reads within 6 s, and the machine that its host resolved."""
    run_shell("ip neighbour flush dev bridge0")
    status = subprocess.run(
        ["timeout", "-s", "KILL", "6", "iscsi-perf", "-i", INITIATOR_NAME, "-m", "1", "-t", "1",
         f"iscsi://{ADDRESS}/{TARGET_NAME}/0"], capture_output=True).returncode
    return status == 0, run_shell(f"ip neighbour show {ADDRESS}").partition("lladdr ")[2][16:17]


def check_product():
    with start_connector_cluster(tls=True) as cluster, contextlib.ExitStack() as stack:
        cluster.create_volume("scans")
        run_shell("ip link add bridge0 type bridge; ip address add 192.0.2.100/24 dev bridge0; "
                  "ip link set bridge0 up")
        for number in 1, 2:
            cluster.run("certificates", "issue", "client", f"target-{number}", "--volume", "scans")
            run_shell(
                f"ip tuntap add tap{number} mode tap; ip link set tap{number} master bridge0 up"
            )

        def start_machine(number):
            guest = stack.enter_context(boot_guest(
                cluster.directory / f"certificates/target-{number}",
                ["-nic", f"tap,ifname=tap{number},script=no,downscript=no,model=virtio-net-pci,"
                         f"mac=52:54:00:00:00:0{number}"]))
            guest.run(f"ip address add 192.0.2.{number}/24 dev eth1 && ip link set eth1 up && "
                      "modprobe -a configfs target_core_iblock iscsi_target_mod", 120)
            return guest

        with ThreadPoolExecutor(2) as executor:
            active, standby = executor.map(start_machine, (1, 2))
        start_target(active)
        if not poll_until(lambda: try_read()[0], 20):
            raise RuntimeError("the active target does not serve reads")
        active.run("ip link set eth0 down" + ("; ip link set eth1 down" if IS_CONTROL else ""))
        start_target(standby)
        results = [try_read() for _ in range(READ_COUNT)]
        if (False, "2") in results:
            raise RuntimeError(f"the standby does not serve reads: {results=}")
        machines = [machine for is_served, machine in results if not is_served]
        return (
            not machines,
            (
                f"owner={cluster.get_owner('scans')}; {len(machines)} of {READ_COUNT} "
                f"sessions could not read, after resolving {machines=}"
            ),
        )


run_case(check_product)
