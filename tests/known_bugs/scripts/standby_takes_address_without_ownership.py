"""A standby target exports a device and takes the floating address while another host owns the
volume.

The standby's refused attempt leaves its state file, so its next attempt adopts a device that `evac
volume attach` has created since, and `attach --own` accepts an existing device unchecked.
`--control` omits the refused attempt; evac-target then refuses the device as intended.
"""

import os

import nbd

from connector_harness import boot_guest, make_block, start_connector_cluster
from fault_cluster import IS_CONTROL, run_case

ADDRESS = "192.0.2.11"
TARGET = (f"ADDRESS={ADDRESS} INTERFACE=eth1 TARGET_NAME=nqn.2027-01.org.example:scans "
          f"INITIATORS=nqn.2027-01.org.example:host {os.getcwd()}/packaging/evac-target")


def check_product():
    with start_connector_cluster(tls=True) as cluster:
        cluster.create_volume("scans")
        cluster.run("certificates", "issue", "client", "standby", "--volume", "scans")
        active = nbd.NBD()
        active.set_uri_allow_local_file(True)
        active.connect_uri(cluster.get_uri("scans"))
        active.pwrite(make_block(1), 0)
        with boot_guest(cluster.directory / "certificates/standby",
                        ["-nic", "hubport,hubid=1,model=virtio-net-pci"]) as guest:
            guest.run("modprobe -a configfs nvmet-tcp && ip link set eth1 up && "
                      "(ip monitor address >/run/addresses &)", 120)
            if not IS_CONTROL:
                if "is owned by" not in (
                    output := guest.try_run(f"{TARGET} run nvme scans 2>&1")[1]
                ):
                    raise RuntimeError(f"the standby's first attempt printed {output=}")
                guest.run(f"{TARGET} stop nvme scans")
            guest.run("evac volume attach scans")
            output = guest.try_run(f"timeout 60 env {TARGET} run nvme scans 2>&1")[1]
            has_taken_address = ADDRESS in guest.run("cat /run/addresses")
            if not has_taken_address and "evac" not in output:
                raise RuntimeError(f"evac-target has neither served nor refused: {output=}")
        return not has_taken_address, (f"{has_taken_address=} owner={cluster.get_owner('scans')} "
                                       f"{output=}")


run_case(check_product)
