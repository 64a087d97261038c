"""The upgrade of a cluster that the previous release runs."""

import os
import subprocess
import time

import nbd
import pytest

from data_directories import restore_snapshot, save_snapshot
from harness.cluster import BLOCK_SIZE, MIB
from harness.polling import wait_until
from upgrade_steps import (
    finish_upgrade, get_health_checks, start_processes_except, use_previous_release,
    wait_for_disk_checks,
)
from virtual_machine import get_export_name, print_drive_options
from volume_data import assert_contents, assert_three_copies, create_filled_volume, write_contents


def start_previous_release(start_cluster, **options):
    with use_previous_release():
        cluster = start_cluster(servers=4, racks=4, disks_per_server=1, gateways=1, **options)
        return cluster, create_filled_volume(cluster, "scans", 4 * MIB)


def overwrite_volume(cluster):
    contents = os.urandom(4 * MIB)
    handle = cluster.connect("scans")
    write_contents(handle, contents)
    handle.shutdown()
    return contents


def test_previous_release_starts_again_until_finish(start_cluster):
    cluster, contents = start_previous_release(start_cluster, tls=True)
    cluster.stop_all()
    cluster.start_all()
    wait_for_disk_checks(cluster, "4 passed")
    refusal = cluster.run("volume", "create", "new", "--size=1MiB", expected_status=1)
    assert "evac upgrade finish" in refusal.stderr
    cluster.stop_all()
    with use_previous_release():
        cluster.start_all()
        assert_contents(cluster.connect("scans"), contents)
        contents = overwrite_volume(cluster)
        assert_three_copies(cluster)

    cluster.stop_all()
    cluster.start_all()
    finish_upgrade(cluster)
    assert_contents(cluster.connect("scans"), contents)
    assert_three_copies(cluster)


# A step is an action and a session. The actions print a name, read, write, close, and abandon the
# connection. Session Z has no token. The session after the colon writes after the upgrade.
GUEST_HISTORIES = {
    "pA wA xA pB rB:B": True, "wZ xZ pB rB:B": True, "pA wA cA rA:A": True, "pA wA pB rB:A": True,
    "pA wA cA wZ xZ:A": False, "pA wA xA wZ cZ:A": False, "pA wA xA pB wB:A": False,
    "pA wA pB rB wA cA:B": False,
}


def connect_export(cluster, export):
    handle = nbd.NBD()
    handle.set_export_name(export)
    handle.connect_tcp(*cluster.get_process("gateway-0")["address"].rsplit(":", 1))
    return handle


def run_guest_history(cluster, volume, history):
    """Returns the export name of the writing session, and the connections that are still open."""
    cluster.create_volume(volume, "1MiB")
    exports, handles = {"Z": volume}, {}
    steps, writer = history.split(":")
    for action, session in steps.split():
        if action == "p":
            exports[session] = get_export_name(print_drive_options(cluster, volume))
            continue
        if session not in handles:
            handles[session] = connect_export(cluster, exports[session])
        if action == "r":
            handles[session].pread(1, 0)
        elif action == "w":
            handles[session].pwrite(session.encode(), 0)
        else:
            if action == "c":
                handles[session].shutdown()
            del handles[session]
            # The gateway updates the map after the connection has ended.
            time.sleep(1)
    return exports[writer], handles


def can_write(handle):
    try:
        handle.pwrite(b"n", 0)
    except nbd.Error as error:
        assert error.errno == "EPERM"
        return False
    return True


def test_guest_writes_unless_the_map_shows_a_later_writer(start_cluster):
    with use_previous_release():
        cluster = start_cluster(servers=3, racks=3, disks_per_server=1, gateways=1, threads=1)
        guests = {history: run_guest_history(cluster, f"volume-{index}", history)
                  for index, history in enumerate(GUEST_HISTORIES)}
        cluster.stop_all()
    cluster.start_all()
    finish_upgrade(cluster)
    cluster.run("status", "--wait")
    assert GUEST_HISTORIES == {history: can_write(connect_export(cluster, export))
                               for history, (export, _) in guests.items()}


def test_processes_of_the_previous_release_are_refused(start_cluster):
    cluster, contents = start_previous_release(start_cluster)
    assert "runs an earlier release" in cluster.run("upgrade", "finish", expected_status=1).stderr
    old_names = ("controller-0", "storage-0", "gateway-0")
    cluster.kill_processes("controller-1", "controller-2", "storage-1", "storage-2", "storage-3")
    start_processes_except(cluster, *old_names)
    wait_until(lambda: "kind=offline" in cluster.read_logs()["controller-0/process.log"],
               "the former release's leader")
    wait_until(lambda: "gateways are down" in str(get_health_checks(cluster)), "a later status")
    wait_for_disk_checks(cluster, "3 passed, 0 running, 0 failed, 1 absent")
    cluster.stopped_names.add("controller-0")
    finish_upgrade(cluster)
    wait_until(lambda: cluster.get_process("controller-0")["pid"] is None, "the controller's exit")
    assert "upgrade this program" in cluster.read_logs()["controller-0/process.log"]
    cluster.create_volume("new", MIB)
    with pytest.raises(nbd.Error):
        cluster.connect("new")

    cluster.kill_processes("gateway-0")
    start_processes_except(cluster, "storage-0")
    with use_previous_release():
        refusal = cluster.run("volume", "list", expected_status=1)
    assert "unsupported wire format: version=4" in refusal.stderr
    assert_contents(cluster.connect("scans"), contents)
    contents = overwrite_volume(cluster)
    cluster.kill_processes("storage-0")
    cluster.start_all()
    assert_three_copies(cluster)
    assert_contents(cluster.connect("scans"), contents)


def test_server_that_missed_the_upgrade_blocks_no_io_and_returns(start_cluster):
    cluster, contents = start_previous_release(start_cluster)
    with use_previous_release():
        assert_three_copies(cluster)
        absent_disk = cluster.get_disk(cluster.locate_block("scans", 0)["disks"][0])
    cluster.stop_all()
    start_processes_except(cluster, absent_disk["server"])
    finish_upgrade(cluster)
    assert_contents(cluster.connect("scans"), contents)
    contents = overwrite_volume(cluster)

    cluster.start_process(absent_disk["server"])
    cluster.wait_for_disk_state(absent_disk["id"], "active")
    other_id = next(disk_id for disk_id in cluster.list_disk_ids() if disk_id != absent_disk["id"])
    cluster.run("disk", "drain", other_id, "--wait")
    assert_three_copies(cluster)
    assert_contents(cluster.connect("scans"), contents)


def test_map_from_before_the_upgrade_is_recognized_as_rolled_back(start_cluster):
    cluster, _ = start_previous_release(start_cluster)
    members = cluster.list_process_names("etcd")
    for member in members:
        save_snapshot(cluster, member)
    cluster.stop_all()
    cluster.start_all()
    finish_upgrade(cluster)
    cluster.wait_until_healthy()
    cluster.run("disk", "drain", cluster.locate_block("scans", 0)["disks"][0], "--wait")
    contents = overwrite_volume(cluster)
    cluster.stop_all()
    for member in members:
        restore_snapshot(cluster, member)
    cluster.start_all()
    finish_upgrade(cluster)
    wait_until(lambda: "map_recovering" in get_health_checks(cluster), "the check map_recovering")
    cluster.run("map", "reconcile")
    assert_contents(cluster.connect("scans"), contents)


def test_running_qemu_writes_through_the_upgrade_without_an_error(start_cluster, tmp_path):
    cluster, _ = start_previous_release(start_cluster, tls=True)
    with use_previous_release():
        arguments = cluster.run("volume", "uri", "scans", "--program", "qemu").stdout.splitlines()
    log_path = tmp_path / "qemu.log"
    with log_path.open("w") as log, subprocess.Popen(
        ["qemu-io", *arguments], stdin=subprocess.PIPE, stdout=log, stderr=log, text=True, bufsize=1
    ) as qemu:
        def start_write(block):
            qemu.stdin.write(f"write -P {block + 1} {block * BLOCK_SIZE} {BLOCK_SIZE}\n")

        def wait_for_write(block):
            wait_until(lambda: f"at offset {block * BLOCK_SIZE}" in log_path.read_text()
                       or "failed" in log_path.read_text(), f"the write of {block=}")
            assert "failed" not in log_path.read_text()

        try:
            start_write(0)
            wait_for_write(0)
            # This write is in progress while the cluster stops.
            cluster.pause_processes(*cluster.list_process_names("storage"))
            start_write(1)
            cluster.stop_all()
            cluster.start_all()
            wait_for_disk_checks(cluster, "4 passed")
            assert f"at offset {BLOCK_SIZE}" not in log_path.read_text()
            finish_upgrade(cluster)
            wait_for_write(1)
            start_write(2)
            wait_for_write(2)
            qemu.stdin.close()
            assert qemu.wait(60) == 0
        finally:
            qemu.kill()
    assert_contents(cluster.connect("scans"), b"".join(bytes([n]) * BLOCK_SIZE for n in (1, 2, 3)))
