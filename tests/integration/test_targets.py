"""The kernel's iSCSI and NVMe/TCP targets of docs/guide/targets.md, on two guests under systemd."""

import contextlib
import re
from concurrent.futures import ThreadPoolExecutor

from background import drain_continuously
from guest import GUEST_TIMEOUT, boot_guest
from harness.cluster import BLOCK_SIZE
from harness.polling import wait_until
from harness.programs import REPOSITORY_ROOT

UNITS = {"scans": "evacstore-iscsi@scans", "index": "evacstore-nvme@index"}
SETTINGS = {
    "scans": "ADDRESS=192.0.2.10\nTARGET_NAME=iqn.2027-01.org.example:scans\n"
             "INITIATORS=iqn.2027-01.org.example:host\nCHAP_USER=host\nCHAP_PASSWORD=password1234",
    "index": "ADDRESS=192.0.2.11\nTARGET_NAME=nqn.2027-01.org.example:index\n"
             "INITIATORS=nqn.2027-01.org.example:host",
}
ISCSI_URL = "iscsi://host%password1234@192.0.2.10/iqn.2027-01.org.example:scans/0"
ISCSI_ARGUMENTS = f"-i iqn.2027-01.org.example:host {ISCSI_URL}"
NVME_CONNECT = "nvme connect -t tcp -a 192.0.2.11 -s 4420 -n nqn.2027-01.org.example:index -c 1"
ROW_COUNT = 128
# Writes ascending numbers to the blocks in turn, and records each once it is acknowledged.
WRITER = f"""
for ((number = 1; ; ++number)); do
  [ ! -e /run/stop ] || break
  printf %4096d $number | dd of=/dev/nvme0n1 bs=64K seek=$((number % {ROW_COUNT})) \\
    oflag=direct conv=nocreat status=none || touch /run/failed
  echo $number >>/run/numbers; sleep 0.2
done; touch /run/done
"""


def make_link_arguments(base_port, index):
    """Returns the options for eth1, whose frames go to the other guest in UDP datagrams."""
    local_port, peer_port = base_port + index, base_port + 1 - index
    return ["-nic", f"socket,model=virtio-net-pci,mac=52:54:00:00:00:0{index + 1},"
                    f"localaddr=127.0.0.1:{local_port},udp=127.0.0.1:{peer_port}"]


def prepare_machine(guest, cluster, index):
    name = f"target-{index}"
    cluster.run("certificates", "issue", "client", name, "--volume", *UNITS)
    for volume, settings in SETTINGS.items():
        guest.write_file(f"/etc/evacstore/target-{volume}.conf",
                         f"EVAC_CLUSTER={cluster.directory}/certificates/{name}\n"
                         f"INTERFACE=eth1\n{settings}")
    guest.run(f"cd {REPOSITORY_ROOT}/packaging && cp evac-target /usr/bin && "
              "cp systemd/evacstore-{iscsi,nvme}@.service /etc/systemd/system && cd /")
    guest.start_systemd()
    # 127.0.0.1 lies behind eth0.
    guest.run(f"ip address flush dev lo && ip address add 192.0.2.{index + 1}/24 dev eth1 && "
              "ip link set eth1 up")


def wait_until_serving(guest):
    for unit in UNITS.values():
        guest.wait_for_unit_state(unit, "running")


def get_owners(cluster):
    return {cluster.run_json("volume", "show", volume)["owner"] for volume in UNITS}


def list_refused_volumes(cluster):
    return {record["volume"] for record in cluster.run_json("audit")
            if record["action"] == "take ownership" and record["error"]}


def wait_for_writes(guest):
    def count_writes():
        return int(guest.run("wc -l </run/numbers"))

    expected_count = count_writes() + 3
    wait_until(lambda: count_writes() >= expected_count, f"{expected_count} writes", GUEST_TIMEOUT)
    guest.run("[ ! -e /run/failed ]")


def run_iscsi_tests(guest, names, expected_failure_count=0):
    output = guest.run(f"iscsi-test-cu --dataloss --normal -t {names} {ISCSI_ARGUMENTS}",
                       expected_status=1 if expected_failure_count else 0)
    run_count, failure_count = re.search(r"tests +\d+ +(\d+) +\d+ +(\d+)", output).groups()
    assert int(run_count) > 0 and int(failure_count) == expected_failure_count, output


def test_initiators_continue_through_a_drain_and_a_failover(start_cluster, base_port, tmp_path):
    cluster = start_cluster(tls=True, servers=4, racks=4, disks_per_server=1, gateways=1)
    for volume in UNITS:
        cluster.create_volume(volume, "16MiB")
    with contextlib.ExitStack() as stack:
        def start_machine(index):
            guest = stack.enter_context(
                boot_guest(tmp_path / f"guest-{index}", *make_link_arguments(base_port, index)))
            prepare_machine(guest, cluster, index)
            return guest

        with ThreadPoolExecutor(2) as executor:
            first, second = executor.map(start_machine, range(2))
        # The second machine is both the initiator and the standby.
        first.run(f"systemctl start {' '.join(UNITS.values())}")
        assert get_owners(cluster) == {"target-0@127.0.0.1"}

        second.run(f"modprobe nvme-tcp && ! {NVME_CONNECT} -q nqn.2027-01.org.example:other && "
                   f"{NVME_CONNECT} -q nqn.2027-01.org.example:host && "
                   "until [ -b /dev/nvme0n1 ]; do sleep 0.1; done && "
                   f"touch /run/numbers && (({WRITER}) &)")
        second.run(f"! iscsi-inq -i iqn.2027-01.org.example:other {ISCSI_URL} && "
                   f"! iscsi-inq {ISCSI_ARGUMENTS.replace('1234', '4321')}")
        identity = second.run(f"iscsi-inq -e 1 -c 128 {ISCSI_ARGUMENTS}")
        # A known issue: the kernel's target compares nothing.
        run_iscsi_tests(second, "SCSI.Verify16.Mismatch", expected_failure_count=1)
        with drain_continuously(cluster):
            run_iscsi_tests(second, "SCSI.ReadCapacity16,SCSI.Unmap.VPD,SCSI.Write16.DpoFua")
            wait_until(lambda: cluster.get_status()["cutovers_total"] > 0, "a cutover")
            wait_for_writes(second)
        second.run(f"systemctl start --no-block {' '.join(UNITS.values())}")
        wait_until(lambda: list_refused_volumes(cluster) == set(UNITS), "the standby's attempts",
                   GUEST_TIMEOUT, interval=1)
        assert get_owners(cluster) == {"target-0@127.0.0.1"}

        with first.pause():
            for volume in UNITS:
                cluster.run("volume", "fence", volume)
            wait_until_serving(second)
            wait_for_writes(second)
        for unit in UNITS.values():
            first.wait_for_unit_restart(unit)
        first.run("! ip address | grep '192.0.2.1[01]' && ! ls /sys/block/nbd*/backend")
        assert get_owners(cluster) == {"target-1@127.0.0.1"}
        assert second.run(f"iscsi-inq -e 1 -c 128 {ISCSI_ARGUMENTS}") == identity

        cluster.run("volume", "unfence", "index", "target-0@127.0.0.1")
        second.run(f"systemctl stop {UNITS['index']}")
        first.wait_for_unit_state(UNITS["index"], "running")
        wait_for_writes(second)
        second.run("touch /run/stop; until [ -e /run/done ]; do sleep 0.1; done; "
                   "[ ! -e /run/failed ]")
        last_number = int(second.run("tail -1 /run/numbers"))

    handle = cluster.connect("index")
    for number in range(1, last_number + 1)[-ROW_COUNT:]:
        assert int(handle.pread(4096, number % ROW_COUNT * BLOCK_SIZE)) == number
