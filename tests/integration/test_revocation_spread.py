"""Revocations reach, and stay in, processes that cannot read them from the map."""

import fcntl
import os
import re
from pathlib import Path

import nbd
import pytest

from harness.polling import wait_until
from data_directories import empty_data_directory, get_data_directory
from role_methods import METHODS
from rpc_connection import RETRY, SUCCESS, encode_fields
from test_revocation import connect_nbd, connect_rpc, issue_credentials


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


def test_revoke_names_stopped_gateway_and_controller(cluster):
    issue_credentials(cluster, "operator", "former")
    wait_until(lambda: "gateway-0" in cluster.run("process", "list").stdout, "the gateway's record")
    wait_until(lambda: "controller-0" in cluster.run("process", "list").stdout, "a server's report")
    cluster.kill_processes("gateway-0", *cluster.list_process_names("controller"))
    for name in ("controller-1", "controller-2"):
        cluster.start_process(name)
    unconfirmed_names = cluster.run_json("certificates", "revoke", "former")["unconfirmed"]
    assert {"controller-0", "gateway-0"} <= set(unconfirmed_names)
