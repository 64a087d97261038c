"""`evac volume attach` under a real kernel, with file systems and a database on top.

EVAC_OUTAGE_SECONDS=120 lengthens the outage, and `-s` prints the stall after each killed process.
"""

import os
import time

import pytest

from guest import boot_guest
from harness import programs
from harness.polling import wait_until
from upgrade_steps import PREVIOUS_BINARY, finish_upgrade

# Above the 30 s after which the block layer times a request out.
OUTAGE_SECONDS = float(os.environ.get("EVAC_OUTAGE_SECONDS", "40"))
FILE_SYSTEMS = ("ext4", "xfs")
DATABASE_WRITER = """
until [ -e /run/stop ]; do
  sqlite3 /run/$name/db 'insert into scans values (randomblob(100000))' || touch /run/failed
  echo >>/run/$name.commits
done
"""


@pytest.fixture
def attached_host(start_cluster, tmp_path, monkeypatch):
    with monkeypatch.context() as patch:
        if PREVIOUS_BINARY.exists():
            patch.setattr(programs, "EVAC_BINARY", PREVIOUS_BINARY)
        cluster = start_cluster(tls=True, disk_size="256MiB", servers=4, racks=4, gateways=1)
        for name in FILE_SYSTEMS:
            cluster.create_volume(name, "320MiB")
        first_binary = cluster.binary
    with boot_guest(tmp_path / "guest") as guest:
        guest.run(f"cp {first_binary} /usr/bin/evac")
        guest.run(f"export EVAC_CLUSTER={cluster.directory}")
        yield cluster, guest


def count_commits(guest, name):
    return int(guest.run(f"wc -l </run/{name}.commits"))


def wait_for_commits(guest):
    for name in FILE_SYSTEMS:
        expected_count = count_commits(guest, name) + 2
        wait_until(lambda: count_commits(guest, name) >= expected_count, f"commits on {name}", 120)


def get_serving_pid(guest, name):
    pids = guest.run(f"sed -n 's/.*serving device.* pid=//p' /run/evacstore/{name}.log")
    return int(pids.split()[-1])


def upgrade_cluster_and_attachments(cluster, guest):
    cluster.stop_all()
    cluster.start_all()
    finish_upgrade(cluster)
    guest.run(f"cp {programs.EVAC_BINARY} /usr/bin/evac.new && mv /usr/bin/evac.new /usr/bin/evac")
    for name in FILE_SYSTEMS:
        program_command = f"readlink /proc/{get_serving_pid(guest, name)}/exe"
        assert guest.run(program_command) == "/usr/bin/evac (deleted)"
        guest.run(f"evac volume attach {name} --restart")
    wait_for_commits(guest)
    for name in FILE_SYSTEMS:
        assert guest.run(f"readlink /proc/{get_serving_pid(guest, name)}/exe") == "/usr/bin/evac"


def kill_during_request(guest, name):
    """Kills the serving process while the kernel waits for its reply to a read."""
    pid = get_serving_pid(guest, name)
    guest.run(f"kill -STOP {pid}; dd if=/run/evacstore/volumes/{name} of=/dev/null count=1 "
              "iflag=direct status=none & reader=$!; sleep 0.3")
    start_time = time.monotonic()
    guest.run(f"kill -KILL {pid} && wait $reader")
    print(f"{name}: stall={time.monotonic() - start_time:.1f}s")


def test_databases_survive_an_upgrade_a_storm_kills_and_an_outage(attached_host):
    cluster, guest = attached_host
    assert "does not exist" in guest.run("evac volume attach absent", expected_status=1)
    for name in FILE_SYSTEMS:
        device = guest.run(f"evac volume attach {name}")
        assert guest.run(f"evac volume attach {name}") == device
        guest.run(f"mkfs.{name} -q {device} && mkdir /run/{name} && "
                  f"mount /run/evacstore/volumes/{name} /run/{name} && "
                  f"sqlite3 /run/{name}/db 'create table scans (data)' && "
                  f"touch /run/{name}.commits && (name={name}; "
                  f"({DATABASE_WRITER} touch /run/{name}.done) &)")
    wait_for_commits(guest)
    assert "in use" in guest.run("evac volume detach ext4", expected_status=1)
    assert "already serves" in guest.run("evac volume attach ext4 --foreground", expected_status=1)
    assert guest.run("cat /sys/block/nbd0/queue/io_timeout") == "2000"

    upgrade_cluster_and_attachments(cluster, guest)
    assert guest.run("cat /sys/block/nbd0/queue/max_sectors_kb") == "1024"

    dead_disk, *flagged_disks = cluster.locate_block("ext4", 0)["disks"]
    cluster.run("sim", "degrade", dead_disk, *flagged_disks)
    cluster.run("sim", "fail", dead_disk)
    for name in FILE_SYSTEMS:
        kill_during_request(guest, name)
    wait_for_commits(guest)
    cluster.stop_all()
    time.sleep(OUTAGE_SECONDS)
    cluster.start_all()
    wait_for_commits(guest)
    cluster.run("volume", "grow", "xfs", "--size", "400MiB")
    size_command = "blockdev --getsize64 /run/evacstore/volumes/xfs"
    wait_until(lambda: int(guest.run(size_command)) == 400 << 20, "the new size")
    guest.run("xfs_growfs /run/xfs && touch /run/stop")
    for disk in flagged_disks:
        cluster.wait_for_disk_state(disk, "drained")

    for name, checker in zip(FILE_SYSTEMS, ("e2fsck -fn", "xfs_repair -n")):
        guest.run(f"until [ -e /run/{name}.done ]; do sleep 1; done; "
                  f"umount /run/{name} && evac volume detach {name}")
        assert cluster.run_json("volume", "show", name)["owner"] is None
        device = guest.run(f"evac volume attach {name} --read-only")
        assert guest.run(f"blockdev --getro {device}") == "1"
        guest.run(f"{checker} {device} && mount -o ro {device} /run/{name}")
        query = "pragma integrity_check; select count(*) from scans"
        assert guest.run(f"sqlite3 /run/{name}/db '{query}'").split() == [
            "ok", str(count_commits(guest, name))]
    guest.run("[ ! -e /run/failed ] && ! dmesg | grep 'I/O error'")
