"""A TLS listener of etcd ends at its first error, although the process keeps running."""

import os
import re
import resource
import signal
import socket
import time

import pytest

from harness.polling import wait_until
from harness.process_table import list_process_tree
from harness.programs import run_program
from data_directories import empty_data_directory
from test_revoked_servers import can_read_map


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(tls=True, servers=3, disks_per_server=1, racks=3)


def read_log(cluster, name):
    return "".join(text for path, text in cluster.read_logs().items() if name in path)


def has_received_response(pid, port):
    """True if process `pid` has a connection to `port` that has been idle for 200 ms."""
    listing = run_program("ss", "-HOtip", "state", "established", f"dport = :{port}").stdout
    idle_times = re.findall(rf"pid={pid},.*bytes_received:.* lastrcv:(\d+)", listing)
    return any(int(idle_time) >= 200 for idle_time in idle_times)


def wait_for_monitor(member):
    peer_port = int(member["address"].rsplit(":", 1)[1]) + 1
    (monitor_pid,) = set(list_process_tree(member["pid"])) - {member["pid"]}
    wait_until(lambda: has_received_response(monitor_pid, peer_port), "the monitor's connection")
    return monitor_pid, peer_port


def fail_listener(pid, port):
    limits = resource.prlimit(pid, resource.RLIMIT_NOFILE)
    resource.prlimit(pid, resource.RLIMIT_NOFILE, (0, limits[1]))
    with socket.create_connection(("127.0.0.1", port)):
        time.sleep(1)
    resource.prlimit(pid, resource.RLIMIT_NOFILE, limits)


def restart_ended_member(cluster):
    wait_until(lambda: cluster.get_process("etcd-0")["pid"] is None, "the end of the member",
               timeout=60)
    cluster.start_process("etcd-0")
    cluster.wait_until_healthy()


def test_member_rejoins_after_the_listener_of_a_peer_has_failed(cluster):
    member = cluster.get_process("etcd-0")
    monitor_pid, peer_port = wait_for_monitor(member)
    cluster.kill_processes("etcd-1")
    fail_listener(member["pid"], peer_port)
    wait_until(lambda: "once a quorum of other members" in read_log(cluster, "etcd-0"),
               "the detection of the failure")
    cluster.create_volume("scans", "1MiB")

    os.kill(monitor_pid, signal.SIGSTOP)
    cluster.start_process("etcd-1")
    wait_until(lambda: "must answer on their peer ports" in read_log(cluster, "etcd-1"),
               "the launcher's reason")
    assert list(cluster.directory.glob("etcd-1/**/*.wal"))

    cluster.stopped_names.add("etcd-0")
    os.kill(monitor_pid, signal.SIGCONT)
    wait_until(lambda: cluster.get_process("etcd-0")["pid"] is None, "the end of the member")
    cluster.start_process("etcd-0")
    cluster.wait_until_healthy()
    assert [volume["name"] for volume in cluster.run_json("volume", "list")] == ["scans"]


def test_monitor_keeps_its_connection_while_a_peer_is_paused(cluster):
    member = cluster.get_process("etcd-0")
    _, peer_port = wait_for_monitor(member)
    peer_pid = cluster.get_process("etcd-1")["pid"]
    os.kill(peer_pid, signal.SIGSTOP)
    try:
        fail_listener(member["pid"], peer_port)
        wait_until(lambda: read_log(cluster, "etcd-0").count("once a quorum of other members") >= 2,
                   "a detection after the peer's timeout", timeout=60)
        cluster.stopped_names.add("etcd-0")
    finally:
        os.kill(peer_pid, signal.SIGCONT)
    restart_ended_member(cluster)


def test_failed_listener_is_detected_after_the_monitor_has_lost_its_connection(cluster):
    member = cluster.get_process("etcd-0")
    monitor_pid, peer_port = wait_for_monitor(member)
    os.kill(monitor_pid, signal.SIGSTOP)
    try:
        fail_listener(member["pid"], peer_port)
        wait_until(lambda: not has_received_response(monitor_pid, peer_port),
                   "etcd's close of the idle connection", timeout=60)
        cluster.stopped_names.add("etcd-0")
    finally:
        os.kill(monitor_pid, signal.SIGCONT)
    restart_ended_member(cluster)


def test_failed_listener_is_restarted_after_a_peer_has_moved(cluster):
    moved_port = int(cluster.get_process("etcd-2")["address"].rsplit(":", 1)[1]) + 1
    cluster.kill_processes("etcd-2")
    empty_data_directory(cluster, "etcd-2")
    for name in cluster.list_process_names("etcd"):
        path = cluster.directory / name / "config.toml"
        path.write_text(path.read_text().replace(f":{moved_port}", f":{moved_port + 1}"))
    cluster.start_process("etcd-2")
    wait_until(lambda: can_read_map(cluster, "etcd-2", "controller-0"), "the moved member")

    member = cluster.get_process("etcd-0")
    _, peer_port = wait_for_monitor(member)
    cluster.stopped_names.add("etcd-0")
    fail_listener(member["pid"], peer_port)
    restart_ended_member(cluster)
