"""The unit and the fstab line of docs/guide/mounting.md, under systemd in a guest."""

import re

from guest import boot_guest
from harness.polling import wait_until
from harness.programs import REPOSITORY_ROOT, run_program

UNIT_PATH = REPOSITORY_ROOT / "packaging/systemd/evacstore-attach@.service"
# The network is down before this unit starts and after it stops. 127.0.0.1 lies behind eth0.
NETWORK_UNIT = """[Unit]
Wants=network.target
Before=network.target network-online.target
[Service]
Type=oneshot
RemainAfterExit=yes
ExecStart=/bin/busybox ip address flush dev lo
ExecStart=/bin/busybox ip link set eth0 up
ExecStop=/bin/busybox ip link set eth0 down
"""
APPLICATION_UNIT = """[Unit]
RequiresMountsFor=/srv/scans
[Service]
Type=oneshot
RemainAfterExit=yes
ExecStart=/bin/sh -c 'echo first >/srv/scans/file'
ExecStop=/bin/sh -c 'echo last >>/srv/scans/file'
[Install]
WantedBy=srv-scans.mount
"""


def read_fstab_line():
    manual = (REPOSITORY_ROOT / "docs/guide/mounting.md").read_text()
    return re.search(r"/run/evacstore/volumes/scans /srv/scans .*", manual)[0]


def test_mounts_once_the_cluster_returns_and_unmounts_before_the_network_stops(
        start_cluster, tmp_path):
    cluster = start_cluster(tls=True, servers=3, racks=3, gateways=1)
    uri = cluster.create_volume("scans", "16MiB")
    image = tmp_path / "image"
    run_program("/sbin/mkfs.ext4", "-q", image, "16M")
    run_program("nbdcopy", image, uri)
    with boot_guest(tmp_path / "guest") as guest:
        guest.write_file("/etc/fstab", read_fstab_line())
        guest.write_file("/etc/systemd/system/link.service", NETWORK_UNIT)
        guest.write_file("/etc/systemd/system/application.service", APPLICATION_UNIT)
        guest.run(f"cp {UNIT_PATH} /etc/systemd/system && busybox ip link set eth0 down && "
                  "systemctl add-wants -q network-online.target link.service && "
                  "systemctl enable -q remote-fs.target evacstore-attach@scans application")
        cluster.stop_all()
        guest.start_systemd()
        # The first attempt fails for lack of a configuration, and the next waits for the cluster.
        guest.wait_for_unit_restart("evacstore-attach@scans")
        guest.write_file("/etc/evacstore/attach-scans.conf", f"EVAC_CLUSTER={cluster.directory}")
        guest.wait_for_unit_restart("evacstore-attach@scans")
        guest.wait_for_unit_state("evacstore-attach@scans", "start")
        guest.wait_for_unit_state("multi-user.target", "active")
        cluster.start_all()
        guest.wait_for_unit_state("application", "exited")

        guest.run("systemctl reload evacstore-attach@scans && sync")
        wait_until(lambda: guest.run("grep -c 'serving device' /run/evacstore/scans.log") == "2",
                   "the second serving process")
        guest.power_off()

    assert cluster.run_json("volume", "show", "scans")["owner"] is None
    run_program("nbdcopy", uri, image)
    assert "needs_recovery" not in run_program("/sbin/dumpe2fs", "-h", image).stdout
    assert run_program("/sbin/debugfs", "-R", "cat file", image).stdout == "first\nlast\n"
