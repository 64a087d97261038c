"""The processes, ports and disks of a local cluster."""

import contextlib
import os
import socket
from collections import Counter
from pathlib import Path

from harness.cluster import MIB
from harness.process_table import list_process_tree
from volume_data import assert_contents, create_filled_volume

TCP_LISTEN_STATE = "0A"
LOOPBACK_HEX = "0100007F"


def list_listening_addresses(cluster):
    """Returns the (hexadecimal host, port) of every TCP listener of the cluster."""
    descriptor_targets = set()
    for process in cluster.list_processes():
        for pid in list_process_tree(process["pid"]):
            for descriptor in Path(f"/proc/{pid}/fd").iterdir():
                with contextlib.suppress(FileNotFoundError):
                    descriptor_targets.add(os.readlink(descriptor))
    tables = [path.read_text() for path in Path("/proc/net").glob("tcp*")]
    rows = [line.split() for table in tables for line in table.splitlines()[1:]]
    return [
        (row[1].split(":")[0], int(row[1].split(":")[1], 16)) for row in rows
        if row[3] == TCP_LISTEN_STATE and f"socket:[{row[9]}]" in descriptor_targets
    ]


def test_cluster_of_60_servers_listens_only_on_its_500_loopback_ports(start_cluster):
    cluster = start_cluster(servers=60, disks_per_server=1)
    processes = cluster.list_processes()
    roles = Counter(process["role"] for process in processes)
    assert roles == {"storage": 60, "controller": 3, "etcd": 3, "gateway": 2}
    assert cluster.list_process_names("gateway") == ["gateway-0", "gateway-1"]
    addresses = list_listening_addresses(cluster)
    assert len(addresses) >= len(processes)
    for host, port in addresses:
        assert host == LOOPBACK_HEX and 0 <= port - cluster.base_port < 500
    disks = cluster.list_disks()
    assert {disk["server"] for disk in disks} == set(cluster.list_process_names("storage"))
    assert len({disk["rack"] for disk in disks}) == 6
    for disk in disks:
        assert isinstance(disk["id"], str) and disk["firmware"] and disk["state"] == "active"
        assert 0 <= disk["risk"] <= 1 and 0 <= disk["used_bytes"] < disk["capacity_bytes"]


def test_killed_process_stays_stopped_and_listens_when_start_returns(cluster):
    for role in ("storage", "controller", "etcd", "gateway"):
        name = cluster.list_process_names(role)[0]
        cluster.kill_processes(name)
        assert cluster.get_process(name)["pid"] is None
        cluster.start_process(name)
        host, port = cluster.get_process(name)["address"].removeprefix("http://").rsplit(":", 1)
        assert host == "127.0.0.1"
        socket.create_connection((host, int(port))).close()


def test_up_starts_only_stopped_processes_and_keeps_the_data(cluster):
    contents = create_filled_volume(cluster, "volume", 4 * MIB)
    pids_before = {process["name"]: process["pid"] for process in cluster.list_processes()}
    stopped_names = {"gateway-0", cluster.list_process_names("storage")[0]}
    cluster.kill_processes(*stopped_names)
    cluster.start_all()
    assert stopped_names == {
        process["name"] for process in cluster.list_processes()
        if process["pid"] != pids_before[process["name"]]
    }
    assert_contents(cluster.connect("volume"), contents)
