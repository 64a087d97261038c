"""The stolen credentials of a revoked storage server or controller."""

import http.client
import os
import shutil
import signal
import socketserver
import ssl
import threading

import pytest

from harness.polling import wait_until
from harness.process_table import list_process_tree
from data_directories import empty_data_directory, restore_snapshot, save_snapshot
from rpc_connection import SOCKET_TIMEOUT, split_address
from test_map_recovery import start_processes

pytestmark = pytest.mark.usefixtures("outdated_credentials")


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(tls=True, servers=4, disks_per_server=1, racks=4, grace_period="1h")


class HandshakeCounter(socketserver.TCPServer):
    """Counts the clients that accept the certificate in `credentials`."""

    allow_reuse_address = True

    def __init__(self, address, credentials):
        super().__init__(split_address(address), socketserver.BaseRequestHandler)
        self.handshake_count = 0
        self._context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        self._context.load_cert_chain(
            credentials / "client-cert.pem", credentials / "client-key.pem"
        )

    def finish_request(self, request, client_address):
        request.settimeout(SOCKET_TIMEOUT)
        try:
            self._context.wrap_socket(request, server_side=True).close()
        except OSError:
            return
        self.handshake_count += 1


def test_library_does_not_connect_to_revoked_server(cluster):
    cluster.create_volume("scans", "1MiB")
    name = cluster.get_disk(cluster.locate_block("scans", 0)["disks"][0])["server"]
    assert cluster.run_json("certificates", "revoke", name, "--force")["unconfirmed"] == []
    cluster.kill_processes(name)
    credentials = cluster.directory / "certificates" / name
    with HandshakeCounter(cluster.get_process(name)["address"], credentials) as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            cluster.run("bench", "--volume", "scans", "--via", "library", "--mode", "prefill")
        finally:
            server.shutdown()
    assert server.handshake_count == 0


def can_read_map(cluster, member, identity):
    address = cluster.get_process(member)["address"]
    arguments = ["--command-timeout=2s", "get", "--prefix", "--keys-only", "evac/"]
    return cluster.run_etcdctl(address, *arguments, identity=f"{identity}/etcd").returncode == 0


def connect_to_etcd(cluster, member, identity):
    credentials = cluster.directory / "certificates" / identity / "etcd"
    context = ssl.create_default_context(cafile=credentials / "ca-cert.pem")
    context.load_cert_chain(credentials / "client-cert.pem", credentials / "client-key.pem")
    address = cluster.get_process(member)["address"]
    return http.client.HTTPSConnection(address, context=context, timeout=SOCKET_TIMEOUT)


def is_served(connection):
    try:
        connection.request("POST", "/v3/kv/range", '{"key":"AA==","serializable":true}')
        return bool(connection.getresponse().read())
    except (OSError, http.client.HTTPException):
        connection.close()
        return False


def test_etcd_refuses_revoked_controller(cluster):
    members = cluster.list_process_names("etcd")
    connections = [connect_to_etcd(cluster, member, "controller-0") for member in members]
    assert all(map(is_served, connections))
    cluster.run("certificates", "revoke", "controller-0", "--force")
    wait_until(lambda: not any(map(is_served, connections)), "the end of the open connections")
    for member in members:
        assert not can_read_map(cluster, member, "controller-0")
        wait_until(lambda: can_read_map(cluster, member, "controller-1"), "a valid certificate")
    cluster.create_volume("scans", "1MiB")

    cluster.kill_processes("etcd-0")
    shutil.rmtree(next(cluster.directory.glob("**/etcd-0/**/revoked.crl")).parent)
    cluster.start_process("etcd-0")
    wait_until(lambda: can_read_map(cluster, "etcd-0", "controller-1"), "the emptied member")
    assert not can_read_map(cluster, "etcd-0", "controller-0")


def lose_revocation_in_etcd(cluster, replace_data):
    """Revokes controller-0, and returns the stopped etcd members, whose data lacks that."""
    members = cluster.list_process_names("etcd")
    cluster.create_volume("scans", "1MiB")
    for member in members:
        save_snapshot(cluster, member)
    cluster.kill_processes("controller-0")
    cluster.run("certificates", "revoke", "controller-0", "--force")
    cluster.kill_processes(*members)
    for member in members:
        replace_data(cluster, member)
    return members


def wait_for_refusal(cluster, member):
    wait_until(lambda: can_read_map(cluster, member, "controller-1"), "the member's start")
    connection = connect_to_etcd(cluster, member, "controller-0")
    wait_until(lambda: not is_served(connection), "the refusal of the revoked certificate")
    wait_until(lambda: can_read_map(cluster, member, "controller-1"), "a valid certificate")
    assert not can_read_map(cluster, member, "controller-0")


@pytest.mark.parametrize("replace_data", [restore_snapshot, empty_data_directory])
def test_etcd_refuses_revoked_controller_before_the_map_is_rebuilt(cluster, replace_data):
    members = lose_revocation_in_etcd(cluster, replace_data)
    start_processes(cluster, members)
    for member in members:
        wait_for_refusal(cluster, member)
    cluster.run("map", "reconcile")
    assert [volume["name"] for volume in cluster.run_json("volume", "list")] == ["scans"]


def test_etcd_neither_outlives_its_revocation_process_nor_lacks_its_list(cluster):
    next(cluster.directory.glob("**/etcd-1/**/revoked.crl")).unlink()
    wait_until(lambda: can_read_map(cluster, "etcd-1", "controller-1"), "the new list")
    pid = cluster.get_process("etcd-0")["pid"]
    (child_pid,) = set(list_process_tree(pid)) - {pid}
    cluster.stopped_names.add("etcd-0")
    os.kill(child_pid, signal.SIGKILL)
    wait_until(lambda: cluster.get_process("etcd-0")["pid"] is None, "the end of etcd-0")
    cluster.start_process("etcd-0")


def test_etcd_refuses_only_superseded_certificate_of_controller(cluster):
    certificates = cluster.directory / "certificates"
    stolen = cluster.directory / "stolen"
    shutil.copytree(certificates / "controller-0", stolen)
    cluster.run("certificates", "renew", "controller-0")
    cluster.run("certificates", "revoke", "controller-0", "--superseded", "--force")
    connection = connect_to_etcd(cluster, "etcd-0", stolen)
    wait_until(lambda: not is_served(connection), "the refusal of the former certificate")
    wait_until(lambda: can_read_map(cluster, "etcd-0", "controller-0"), "the new certificate")
