"""The stolen credentials of a revoked storage server or controller."""

import socketserver
import ssl
import threading

import pytest

from rpc_connection import SOCKET_TIMEOUT, split_address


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


@pytest.mark.xfail(strict=True, reason="etcd checks no revocations")
def test_etcd_refuses_revoked_controller(cluster):
    cluster.run("certificates", "revoke", "controller-0", "--force")
    address = cluster.get_process("etcd-0")["address"]
    assert cluster.run_etcdctl(address, "get", "--prefix", "--keys-only", "evac/").returncode != 0
