"""`evac cluster`: start-up failures, process tracking and the directory."""

import concurrent.futures
import json
import os
import shutil
import signal
import socket
import stat
from pathlib import Path

import pytest

from harness.cluster import BLOCK_SIZE
from harness.programs import run_evac


@pytest.fixture
def directory(tmp_path):
    path = tmp_path / "my 'local' clüster"
    yield path
    run_evac("cluster", "down", "--cluster", path, expected_status=None)
    shutil.rmtree(path, ignore_errors=True)


def run_up(directory, base_port, disk_size="64MiB", **keywords):
    return run_evac("cluster", "up", "--cluster", directory, "--base-port", base_port,
                    "--servers", 3, "--disk-size", disk_size, "--json", **keywords)


def list_pids(directory):
    rows = json.loads(run_evac("cluster", "ps", "--cluster", directory, "--json").stdout)
    return [row["pid"] for row in rows]


def test_foreign_directory_is_left_unchanged(directory, base_port):
    directory.mkdir(mode=0o755)
    (directory / "thesis.txt").write_text("text")
    assert "neither empty" in run_up(directory, base_port, expected_status=1).stderr
    assert os.listdir(directory) == ["thesis.txt"]
    assert stat.S_IMODE(directory.stat().st_mode) == 0o755


def test_disks_must_fit_in_the_file_system(directory, base_port):
    assert "not enough space" in run_up(directory, base_port, "1PiB", expected_status=1).stderr
    assert os.listdir(directory) == []


def test_busy_port_is_reported_before_anything_is_created(directory, base_port):
    with socket.create_server(("127.0.0.1", base_port + 100)):
        result = run_up(directory, base_port, expected_status=1)
    assert f"127.0.0.1:{base_port + 100}" in result.stderr
    assert os.listdir(directory) == []


def test_process_that_exits_is_reported_and_nothing_keeps_running(directory, base_port, tmp_path):
    result = run_up(directory, base_port, expected_status=1, environment={"PATH": str(tmp_path)})
    assert "exited during start-up" in result.stderr
    assert "process.log ends with" in result.stderr
    assert "etcd" in result.stderr.splitlines()[-1]
    assert set(list_pids(directory)) == {None}
    run_up(directory, base_port)
    assert None not in list_pids(directory)


def test_concurrent_commands_start_each_process_once(directory, base_port):
    with concurrent.futures.ThreadPoolExecutor() as pool:
        results = list(pool.map(lambda _: run_up(directory, base_port), range(3)))
    assert sorted(json.loads(result.stdout)["started_count"] for result in results) == [0, 0, 11]
    assert stat.S_IMODE(directory.stat().st_mode) == 0o700


def test_contradicting_option_is_refused(module_cluster):
    module_cluster.run("cluster", "up", "--servers", 6, "--disk-size", "65536KiB")
    result = module_cluster.run("cluster", "up", "--servers", 7, expected_status=2)
    assert "--servers 7 contradicts" in result.stderr


def test_start_accepts_running_process_and_refuses_unknown_name(module_cluster):
    pid = module_cluster.get_process("storage-0")["pid"]
    assert module_cluster.run_json("cluster", "start", "storage-0")["pid"] == pid
    assert "'storage-6'" in module_cluster.run("cluster", "start", "storage-6",
                                               expected_status=1).stderr


def test_copy_of_directory_does_not_control_the_original_processes(module_cluster, directory):
    shutil.copytree(module_cluster.directory, directory, ignore=shutil.ignore_patterns("data"))
    assert set(list_pids(directory)) == {None}
    run_evac("cluster", "down", "--cluster", directory)
    assert None not in list_pids(module_cluster.directory)


def test_start_directly_after_kill_starts_a_new_process(cluster):
    for name in ["storage-0", "controller-0", "gateway-0", "etcd-0"]:
        pid = cluster.get_process(name)["pid"]
        os.kill(pid, signal.SIGKILL)
        cluster.start_process(name)
        assert cluster.get_process(name)["pid"] not in (None, pid)


def test_unreachable_server_is_explained(cluster):
    cluster.kill_processes("storage-0")
    result = cluster.run("disk", "add", "--server", "storage-0", expected_status=1)
    assert "1 of the cluster's 14 processes are stopped" in result.stderr


def test_down_ends_paused_processes_and_up_recreates_a_deleted_data_directory(cluster):
    cluster.create_volume("scans", "4MiB")
    data = os.urandom(64 * BLOCK_SIZE)
    cluster.connect("scans").pwrite(data, 0)
    cluster.pause_processes("storage-1", "etcd-1")
    cluster.stop_all()
    assert set(list_pids(cluster.directory)) == {None}

    data_directory = Path(cluster.get_process("storage-0")["data_directory"])
    shutil.rmtree(data_directory)
    cluster.start_all()
    states = [disk["state"] for disk in cluster.list_disks() if disk["server"] == "storage-0"]
    assert sorted(states) == ["active", "active", "failed", "failed"]
    assert cluster.connect("scans").pread(len(data), 0) == data
