"""Revocation of certificates on a running cluster."""

import shutil
from concurrent.futures import ThreadPoolExecutor

import nbd
import pytest

from harness.cluster import BLOCK_SIZE, MIB
from harness.polling import wait_until
from data_directories import empty_data_directory
from recorded_load import record_load
from role_methods import METHODS
from rpc_connection import INVALID_ARGUMENT, RpcConnection, create_tls_context

pytestmark = pytest.mark.usefixtures("outdated_credentials")

RPC_SERVERS = ["controller-0", "controller-1", "controller-2", "storage-0", "storage-1"]


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(tls=True, servers=4, disks_per_server=1, racks=4)


def issue_credentials(cluster, role, name, *arguments):
    cluster.run("certificates", "issue", role, name, *arguments)
    return cluster.directory / "certificates" / name


def probe_connection(connection):
    assert connection.call(METHODS["get_table"], 2**70) == INVALID_ARGUMENT


def connect_rpc(cluster, server, credentials):
    context = create_tls_context(credentials, credentials)
    connection = RpcConnection(cluster.get_process(server)["address"], context)
    probe_connection(connection)
    return connection


def connect_nbd(cluster, gateway, credentials):
    handle = nbd.NBD()
    handle.set_uri_allow_local_file(True)
    address = cluster.get_process(gateway)["address"]
    handle.connect_uri(f"nbds://{address}/scans?tls-certificates={credentials}")
    return handle


def assert_refused_everywhere(cluster, credentials):
    for server in RPC_SERVERS:
        with pytest.raises(OSError):
            connect_rpc(cluster, server, credentials)
    for gateway in ("gateway-0", "gateway-1"):
        with pytest.raises(nbd.Error):
            connect_nbd(cluster, gateway, credentials)


def test_revocation_ends_connections_and_outlasts_restarts(cluster, tmp_path):
    cluster.create_volume("scans", "1MiB")
    current = issue_credentials(cluster, "client", "alice", "--volume", "scans")
    leaked = shutil.copytree(current, tmp_path / "leaked")
    cluster.run("certificates", "renew", "alice")
    with record_load(cluster, 2 * MIB):
        connections = [connect_rpc(cluster, server, leaked) for server in RPC_SERVERS[:-1]]
        handle = connect_nbd(cluster, "gateway-0", leaked)
        handle.pwrite(b"a" * BLOCK_SIZE, 0)
        cluster.kill_processes("storage-1")
        result = cluster.run_json("certificates", "revoke", "alice", "--superseded")
        assert (len(result["revoked"]), result["unconfirmed"]) == (1, ["storage-1"])
        with pytest.raises(nbd.Error):
            handle.pwrite(b"b" * BLOCK_SIZE, 0)
        for connection in connections:
            with pytest.raises(OSError) as error:
                connection.receive_status()
            assert not isinstance(error.value, TimeoutError)
        cluster.start_process("storage-1")
        assert_refused_everywhere(cluster, leaked)
    assert "revoked" in cluster.run("volume", "list", "--cluster", leaked, expected_status=1).stderr

    cluster.stop_all()
    cluster.start_all()
    assert_refused_everywhere(cluster, leaked)
    for server in RPC_SERVERS:
        connect_rpc(cluster, server, current)
    assert connect_nbd(cluster, "gateway-1", current).pread(BLOCK_SIZE, 0) == b"a" * BLOCK_SIZE
    states = [(row["name"], row["state"]) for row in cluster.run_json("certificates", "list")]
    assert ("alice", "revoked") in states and ("storage-0", "in use") in states

    # Without the map, a controller knows the revocation from its own file.
    cluster.kill_processes(*cluster.list_process_names("etcd"), "controller-0")
    cluster.start_process("controller-0")
    connect_rpc(cluster, "controller-0", current)
    with pytest.raises(OSError):
        connect_rpc(cluster, "controller-0", leaked)

    # Without that too, the disks know it.
    cluster.stop_all()
    for name in cluster.list_process_names("etcd") + cluster.list_process_names("controller"):
        empty_data_directory(cluster, name)
    for name in cluster.list_process_names():
        cluster.start_process(name)
    wait_until(lambda: cluster.run("map", "reconcile", expected_status=None).returncode == 0)
    wait_until(lambda: "revoked" in cluster.run("certificates", "list").stdout, "the revocation")
    cluster.run("certificates", "revoke", "alice", "--superseded")
    assert_refused_everywhere(cluster, leaked)


def test_operator_cannot_lock_the_cluster_out(cluster):
    cluster.kill_processes("storage-1")
    for arguments, message in [
        ("operator --force", "cannot revoke the certificate that it uses"),
        ("storage-0", "could cut off the storage name=storage-0"),
        ("storage-1", "could cut off the storage name=storage-1"),
        ("gateway-0", "could cut off the gateway name=gateway-0"),
        ("controller-0", "could cut off the controller"),
        ("etcd-0 --force", "etcd does not check revocations"),
        ("nobody", "records no certificate"),
    ]:
        result = cluster.run("certificates", "revoke", *arguments.split(), expected_status=1)
        assert message in result.stderr
    assert "revoked" not in cluster.run("certificates", "list").stdout
    cluster.start_process("storage-1")

    operators = [issue_credentials(cluster, "operator", name) for name in ("first", "second")]

    def revoke_other(index):
        arguments = ["revoke", operators[1 - index].name, "--cluster", operators[index]]
        cluster.run("certificates", *arguments, expected_status=None)

    with ThreadPoolExecutor(2) as pool:
        list(pool.map(revoke_other, (0, 1)))
    assert cluster.run("certificates", "list").stdout.count("revoked") == 1

    cluster.run("certificates", "revoke", "storage-3", "--force")
    cluster.wait_for_disk_state(cluster.list_disk_ids("storage-3")[0], "offline")
    for name in ("controller-0", "controller-1"):
        cluster.run("certificates", "revoke", name, "--force")
    wait_until(lambda: cluster.get_status()["leader"] == "controller-2", "the last controller")
    cluster.run("certificates", "revoke", "controller-2", "--force", expected_status=1)
    cluster.create_volume("scans", "1MiB")
    cluster.connect("scans").pwrite(b"a" * BLOCK_SIZE, 0)
