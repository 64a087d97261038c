"""The volume, disk, settings and status commands on a running cluster."""

import contextlib
import os
import pty
import re
import subprocess

import pytest

from harness.cluster import MIB
from harness.polling import wait_until
from harness.programs import COMMAND_TIMEOUT, EVAC_BINARY, run_evac


@contextlib.contextmanager
def start_drain_wait(cluster, disk_id, stderr=subprocess.PIPE):
    command = [EVAC_BINARY, "--cluster", cluster.directory, "disk", "drain", disk_id, "--wait"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=stderr, text=True) as process:
        try:
            yield process
        finally:
            process.kill()


def create_paused_drain_source(cluster):
    """Pauses evacuation and returns the id of a disk that holds data."""
    cluster.create_volume("scans", "8MiB")
    cluster.connect("scans").pwrite(os.urandom(8 * MIB), 0)
    cluster.run("evacuation", "pause")
    return cluster.locate_block("scans", 0)["disks"][0]


def test_volume_is_created_grown_and_deleted(module_cluster):
    # The name of a command is also a valid volume name.
    module_cluster.run("volume", "create", "status", "--size", "1MiB", "--shared")
    grown = module_cluster.run_json("volume", "grow", "status", "--size", "3MiB")
    assert (grown["size_bytes"], grown["shared"]) == (3 * MIB, True)
    usage = {"used_bytes": 0, "unreachable_extents": 0, "snapshot_count": 0, "snapshot_bytes": 0}
    assert grown | usage in module_cluster.run_json("volume", "list")
    assert module_cluster.connect("status").get_size() == 3 * MIB
    assert len(set(module_cluster.locate_block("status", 47)["disks"])) == 3
    for arguments in ["locate status --block 48", "uri status --gateway 2",
                      "grow status --size 1MiB", "create status --size 1MiB"]:
        assert module_cluster.run("volume", *arguments.split(), expected_status=1).stdout == ""
    module_cluster.run("volume", "delete", "status", "--purge")
    assert "'status'" in module_cluster.run("volume", "uri", "status", expected_status=1).stderr


@pytest.mark.parametrize(
    "arguments",
    ["disk drain disk-1 disk-99", "disk show disk-99", "disk set-risk disk-99 1",
     "sim fail disk-1 disk-99", "disk remove disk-1", "disk add --server storage-99",
     "disk drain sdb"],
)
def test_refused_command_changes_no_disk(module_cluster, arguments):
    result = module_cluster.run(*arguments.split(), expected_status=1)
    assert any(word in result.stderr for word in arguments.split()[2:])
    assert [disk["state"] for disk in module_cluster.list_disks()] == ["active"] * 12


def test_tables_and_client_file(module_cluster):
    client_file = module_cluster.directory / "client.toml"
    lines = run_evac("disk", "list", "--cluster", client_file).stdout.splitlines()
    assert len(lines) == 13
    assert {line.index("active") for line in lines[1:]} == {lines[0].index("STATE")}
    assert "12 active" in module_cluster.run("status").stdout
    result = run_evac("disk", "add", "--server", "storage-0", "--cluster", client_file,
                      expected_status=2)
    assert "--path" in result.stderr


def test_settings_keep_the_values_that_are_not_given(module_cluster):
    before = module_cluster.run_json("settings")
    assert before["grace_period_seconds"] == 15
    module_cluster.run("settings", "set", "--latency-ratio", "1.5", "--rebalancing", "off")
    expected = before | {"latency_ratio": 1.5, "rebalancing": False}
    assert module_cluster.run_json("settings", "show") == expected
    module_cluster.run("settings", "set", expected_status=2)


def test_disk_list_applies_every_filter(module_cluster):
    def list_ids(*filters):
        return module_cluster.run("disk", "list", "--ids", *filters).stdout.splitlines()

    disks = module_cluster.list_disks()
    for field in ("server", "rack", "firmware", "state"):
        value = disks[0][field]
        expected = [disk for disk in disks if disk[field] == value]
        assert list_ids(f"--{field}", value) == [disk["id"] for disk in expected]
        assert len(module_cluster.run_json("disk", "list", f"--{field}", value)) == len(expected)
    assert list_ids("--server", disks[0]["server"], "--state", "failed") == []


def test_wait_shows_the_pause_and_fails_after_undrain(cluster):
    disk_id = create_paused_drain_source(cluster)
    with start_drain_wait(cluster, disk_id) as process:
        assert "paused" in process.stderr.readline()
        cluster.run("disk", "undrain", disk_id)
        assert process.wait(COMMAND_TIMEOUT) == 1
        assert f"{disk_id} is not draining" in process.stderr.read()
    kinds = [event["kind"] for event in cluster.run_json("events", "--disk", disk_id)]
    assert kinds[-2:] == ["flagged", "undrained"]


def test_wait_draws_a_bar_on_a_terminal_and_ends_when_the_disk_dies(cluster):
    disk_id = create_paused_drain_source(cluster)
    reader, terminal = pty.openpty()
    with start_drain_wait(cluster, disk_id, stderr=terminal) as process:
        os.close(terminal)
        output = os.read(reader, 4096)
        cluster.run("sim", "fail", disk_id)
        # Reading fails with EIO once the process has closed the terminal.
        with contextlib.suppress(OSError):
            while chunk := os.read(reader, 4096):
                output += chunk
        assert process.wait(COMMAND_TIMEOUT) == 0
    os.close(reader)
    assert output.startswith(b"\r[" + b"-" * 20 + b"]   0% ")
    assert b"\r[" + b"#" * 20 + b"] 100% " in output
    assert cluster.get_disk(disk_id)["state"] == "failed"


def test_wait_shows_the_rate_of_a_repair(start_cluster):
    # The repair has no target until a disk is added.
    cluster = start_cluster(servers=3, disks_per_server=1, racks=3)
    disk_id = create_paused_drain_source(cluster)
    cluster.run("sim", "fail", disk_id)
    cluster.wait_for_disk_state(disk_id, "failed")
    with start_drain_wait(cluster, disk_id) as process:
        first_line = process.stderr.readline()
        assert first_line.startswith("  0% 0/8 extents") and "paused" not in first_line
        cluster.run("disk", "add", "--server", cluster.get_disk(disk_id)["server"])
        assert re.search(r"100% 8/8 extents, [\d.]+ [KM]iB/s", process.stderr.read())


def test_fault_injection_changes_the_other_disks_when_one_server_is_stopped(cluster):
    stopped_id = cluster.list_disk_ids("storage-1")[0]
    running_id = cluster.list_disk_ids("storage-2")[0]
    cluster.kill_processes("storage-1")
    result = cluster.run("sim", "fail", stopped_id, running_id, expected_status=1)
    assert f"cannot change the faults of {stopped_id} on server storage-1" in result.stderr
    cluster.wait_for_disk_state(running_id, "failed")


def test_external_risk_starts_a_drain_and_is_explained(cluster):
    cluster.run("disk", "set-risk", "disk-1", "0.95")
    cluster.wait_for_disk_state("disk-1", "drained")
    assert cluster.run_json("disk", "show", "disk-1")["risk"] >= 0.95
    assert "External risk  0.95" in cluster.run("disk", "show", "disk-1").stdout
    cluster.run("disk", "set-risk", "disk-1", "none")
    assert "External risk" not in cluster.run("disk", "show", "disk-1").stdout


def test_disk_is_added_to_a_server_whose_disks_were_all_removed(cluster):
    def list_server_disks():
        return [disk for disk in cluster.list_disks() if disk["server"] == "storage-2"]

    old_ids = [disk["id"] for disk in list_server_disks()]
    cluster.run("sim", "fail", *old_ids)
    wait_until(lambda: {disk["state"] for disk in list_server_disks()} == {"failed"})
    cluster.run("disk", "remove", *old_ids)
    added_id = cluster.run_json("disk", "add", "--server", "storage-2", "--size", "80MiB")["id"]
    assert [(disk["id"], disk["state"], disk["capacity_bytes"])
            for disk in list_server_disks()] == [(added_id, "active", 80 * MIB)]
