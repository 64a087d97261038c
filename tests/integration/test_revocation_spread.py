"""Revocations reach, and stay in, processes that cannot read them from the map."""

import contextlib
import fcntl
import os
import re
import socketserver
import ssl
import struct
import threading
from pathlib import Path

import nbd
import pytest

from harness.polling import wait_until
from data_directories import empty_data_directory, get_data_directory
from role_methods import METHODS
from rpc_connection import (
    ERROR_KIND, HEADER_FORMAT, HEADER_SIZE, INVALID_ARGUMENT, KEEPALIVE_KIND, RESPONSE_KIND, RETRY,
    SUCCESS, compute_crc32c, encode_fields, is_listening, split_address,
)
from test_revocation import connect_nbd, connect_rpc, issue_credentials

pytestmark = pytest.mark.usefixtures("outdated_credentials")


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(tls=True, servers=3, disks_per_server=1, racks=3)


def is_refused(cluster, process, credentials):
    """True if `process` serves the operator, but not `credentials`."""
    outcomes = []
    for identity in (credentials.parent / "operator", credentials):
        try:
            outcomes.append(bool(connect_rpc(cluster, process, identity)))
        except OSError:
            outcomes.append(False)
    return outcomes == [True, False]


def restart_without_etcd(cluster, controller, unused_port):
    path = Path(cluster.get_process(controller)["config_path"])
    addresses = f'etcd = ["127.0.0.1:{unused_port}"]'
    text, count = re.subn(r"^etcd = \[.*\]", addresses, path.read_text(), flags=re.MULTILINE)
    assert count == 1
    path.write_text(text)
    cluster.kill_processes(controller)
    cluster.start_process(controller)


def replace_controller_machines(cluster):
    names = cluster.list_process_names("etcd") + cluster.list_process_names("controller")
    cluster.kill_processes(*names)
    for name in names:
        empty_data_directory(cluster, name)
    for name in names:
        cluster.start_process(name)


def test_emptied_controllers_learn_revocations_from_restarted_servers(cluster):
    credentials = issue_credentials(cluster, "operator", "former")
    assert cluster.run_json("certificates", "revoke", "former")["unconfirmed"] == []
    servers = cluster.list_process_names("storage")
    cluster.kill_processes(*servers)
    replace_controller_machines(cluster)
    cluster.start_process(servers[0])
    for name in [servers[0], *cluster.list_process_names("controller")]:
        wait_until(lambda name=name: is_refused(cluster, name, credentials), f"a refusal of {name}")


def test_restarted_gateway_keeps_revocations(cluster):
    credentials = issue_credentials(cluster, "client", "alice", "--volume", "scans")
    assert cluster.run_json("certificates", "revoke", "alice")["unconfirmed"] == []
    cluster.stop_all()
    for name in set(cluster.list_process_names()) - {"gateway-0"}:
        empty_data_directory(cluster, name)
    cluster.start_all()
    cluster.create_volume("scans", "1MiB")
    connect_nbd(cluster, "gateway-1", credentials).shutdown()
    with pytest.raises(nbd.Error):
        connect_nbd(cluster, "gateway-0", credentials)


def test_gateway_with_hung_data_directory_enforces_every_revocation(cluster, request):
    def is_refused_by_gateway(credentials):
        try:
            connect_nbd(cluster, "gateway-0", credentials).shutdown()
        except nbd.Error:
            return True
        return False

    cluster.create_volume("scans", "1MiB")
    # Each update of a file in the directory waits for this lock.
    descriptor = os.open(get_data_directory(cluster, "gateway-0"), os.O_RDONLY)
    request.addfinalizer(lambda: os.close(descriptor))
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    for name in ("alice", "bob"):
        credentials = issue_credentials(cluster, "client", name, "--volume", "scans")
        assert not is_refused_by_gateway(credentials)
        assert "gateway-0" in str(cluster.run_json("certificates", "revoke", name)["unconfirmed"])
        wait_until(lambda: is_refused_by_gateway(credentials), f"a refusal of {name}")


def test_controller_without_etcd_gets_revocation_before_rotated_key(cluster, base_port):
    credentials = issue_credentials(cluster, "storage", "stolen")
    restart_without_etcd(cluster, "controller-0", base_port)
    key_file = get_data_directory(cluster, "controller-0") / "cluster-keys"
    cluster.run("certificates", "revoke", "stolen")
    cluster.run("key", "rotate")
    wait_until(lambda: key_file.exists() and key_file.read_bytes()[0] == 2, "a key count of 2")
    assert is_refused(cluster, "controller-0", credentials)


def test_keys_are_withheld_from_server_that_lacks_revocations(cluster):
    issue_credentials(cluster, "storage", "stolen")
    connection = connect_rpc(cluster, "controller-0", issue_credentials(cluster, "storage", "late"))
    empty_digest_field = (0, 4, encode_fields(True, 0))
    request = (METHODS["exchange_keys"], 0, 0, False, *empty_digest_field)
    assert connection.call(*request) == SUCCESS
    cluster.run("certificates", "revoke", "stolen")
    wait_until(lambda: connection.call(*request) == RETRY, "a refused key exchange")


def test_server_cannot_revoke_certificate_while_map_is_intact(cluster):
    rows = cluster.run_json("certificates", "list")
    serial = next(row["serial"] for row in rows if row["name"] == "operator")
    credentials = issue_credentials(cluster, "storage", "stolen")
    connection = connect_rpc(cluster, "controller-0", credentials)
    serials_field = (0, 2, encode_fields(1, serial))
    assert connection.call(METHODS["watch_revocations"], True, 0, *serials_field) == SUCCESS
    connect_rpc(cluster, "controller-0", credentials.parent / "operator")


def test_one_server_cannot_revoke_certificate_at_controller_without_etcd(cluster, base_port):
    victim = issue_credentials(cluster, "operator", "victim")
    rows = cluster.run_json("certificates", "list", "--cluster", victim)
    serial = next(row["serial"] for row in rows if row["name"] == "victim")
    servers = [issue_credentials(cluster, "storage", name) for name in ("stolen", "second")]
    restart_without_etcd(cluster, "controller-0", base_port)
    wait_until(lambda: is_listening(cluster.get_process("controller-0")["address"]), "a listener")
    fields = (True, 0, 0, 2, encode_fields(1, serial))
    for credentials, expected in ((servers[0], False), (servers[0], False), (servers[1], True)):
        connection = connect_rpc(cluster, "controller-0", credentials)
        assert connection.call(METHODS["watch_revocations"], *fields) == SUCCESS
        assert is_refused(cluster, "controller-0", victim) == expected


def test_revoke_names_stopped_gateway_and_controller(cluster):
    issue_credentials(cluster, "operator", "former")
    wait_until(lambda: "gateway-0" in cluster.run("process", "list").stdout, "the gateway's record")
    wait_until(lambda: "controller-0" in cluster.run("process", "list").stdout, "a server's report")
    cluster.kill_processes("gateway-0", *cluster.list_process_names("controller"))
    for name in ("controller-1", "controller-2"):
        cluster.start_process(name)
    unconfirmed_names = cluster.run_json("certificates", "revoke", "former")["unconfirmed"]
    assert {"controller-0", "gateway-0"} <= set(unconfirmed_names)


@contextlib.contextmanager
def serve_as_controller(address, credentials):
    """Yields the list of requested methods. Conceals revocations, and refuses other requests."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(credentials / "client-cert.pem", credentials / "client-key.pem")
    methods = []

    def encode_frame(kind, method, call_id, body):
        header = struct.pack(
            HEADER_FORMAT, b"EVAC", 4, kind, method, call_id, len(body), 0, compute_crc32c(body))
        return header + struct.pack("<I", compute_crc32c(header)) + body

    class Handler(socketserver.BaseRequestHandler):
        def handle(self):
            with contextlib.suppress(OSError, struct.error), \
                    context.wrap_socket(self.request, server_side=True) as connection:
                connection.sendall(encode_frame(KEEPALIVE_KIND, 0, 0, encode_fields(0)))
                stream = connection.makefile("rb")
                while True:
                    header = struct.unpack_from(HEADER_FORMAT, stream.read(HEADER_SIZE))
                    method, call_id, body_size = header[3:6]
                    stream.read(body_size)
                    methods.append(method)
                    kind, body = ERROR_KIND, encode_fields(INVALID_ARGUMENT, "revoked controller")
                    if method == METHODS["list_revoked_serials"]:
                        kind, body = RESPONSE_KIND, encode_fields(0)
                    connection.sendall(encode_frame(kind, method, call_id, body))

    class Server(socketserver.ThreadingTCPServer):
        allow_reuse_address = daemon_threads = True

    with Server(split_address(address), Handler) as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            yield methods
        finally:
            server.shutdown()


def test_command_sends_no_request_to_revoked_controller(cluster):
    address = cluster.get_process("controller-0")["address"]
    cluster.kill_processes("controller-0")
    cluster.run("certificates", "revoke", "controller-0", "--force")
    with serve_as_controller(address, cluster.directory / "certificates/controller-0") as methods:
        def is_avoided():
            methods.clear()
            # Each command starts at a random controller.
            for _ in range(25):
                cluster.run("status", expected_status=None)
            return METHODS["get_status"] not in methods

        # A command proceeds without the revocations if both other controllers are late.
        wait_until(is_avoided, "25 commands that avoid controller-0")
