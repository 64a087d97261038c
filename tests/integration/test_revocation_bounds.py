"""Revocations in a process that has lost its data directory, or that reaches no controller."""

import re
import shutil
import time
from pathlib import Path

import nbd
import pytest

from harness.cluster import BLOCK_SIZE
from harness.polling import wait_until
from harness.programs import run_evac
from data_directories import empty_data_directory, restore_snapshot
from installed_fleet import get_host, install_fleet
from rpc_connection import RpcConnection, create_tls_context
from test_map_recovery import start_processes
from test_revocation import connect_nbd, connect_rpc, issue_credentials, probe_connection
from test_revocation_after_map_loss import is_accepted
from test_revocation_spread import is_refused, replace_controller_machines
from test_revoked_servers import can_read_map, connect_to_etcd, is_served, lose_revocation_in_etcd

REVOCATION_TIMEOUT_SECONDS = 10


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(tls=True, servers=3, disks_per_server=1, racks=3, gateways=1)


def test_emptied_controller_refuses_revoked_certificate_without_servers(cluster):
    revoked = issue_credentials(cluster, "operator", "former")
    valid = revoked.parent / "operator"
    assert cluster.run_json("certificates", "revoke", "former")["unconfirmed"] == []
    cluster.kill_processes(*cluster.list_process_names("storage"))
    replace_controller_machines(cluster)
    wait_until(lambda: is_accepted(cluster, "controller-0", valid), "the controller's listener")
    assert not is_accepted(cluster, "controller-0", revoked)


@pytest.mark.parametrize("replace_data", [restore_snapshot, empty_data_directory])
def test_restored_etcd_refuses_revoked_controller_without_controllers(cluster, replace_data):
    members = lose_revocation_in_etcd(cluster, replace_data)
    cluster.kill_processes("controller-1", "controller-2")
    start_processes(cluster, members)
    wait_until(lambda: can_read_map(cluster, "etcd-0", "controller-1"), "the member's start")
    assert not is_served(connect_to_etcd(cluster, "etcd-0", "controller-0"))


def test_reinstalled_machine_gets_revocations_from_its_bundle(tmp_path):
    with install_fleet(tmp_path) as fleet:
        def probe_controller(name):
            context = create_tls_context(fleet.pki / name, fleet.pki / name)
            address = f"{get_host('server-1')}:{fleet.base_port + 2}"
            probe_connection(RpcConnection(address, context))

        fleet.run("certificates", "issue", "operator", "former")
        fleet.run("certificates", "revoke", "former")
        for machine in fleet.machine_roles:
            fleet.stop_roles(machine)
        shutil.rmtree(fleet.directory / "server-1")
        fleet.install_bundle("server-1")
        fleet.start_roles("server-1", "controller")
        probe_controller("admin")
        with pytest.raises(OSError):
            probe_controller("former")


def test_damaged_list_of_installed_revocations_is_refused(cluster):
    credentials = cluster.directory / "certificates/controller-0"
    (credentials / "revoked-serials.txt").write_text("1a\r\nxyz\r\n")
    path = cluster.get_process("controller-0")["config_path"]
    assert "has 'xyz'" in run_evac("run", "--check", path, expected_status=1).stderr


def restart_with_one_controller(cluster, *names):
    """The processes then use only controller-0, and a short `revocation_timeout`."""
    settings = (f'controllers = ["{cluster.get_process("controller-0")["address"]}"]\n'
                f'revocation_timeout = "{REVOCATION_TIMEOUT_SECONDS}s"')
    for name in names:
        path = Path(cluster.get_process(name)["config_path"])
        text, count = re.subn(r"^controllers = .*", settings, path.read_text(), flags=re.MULTILINE)
        assert count == 1
        path.write_text(text)
    cluster.kill_processes(*names)
    start_processes(cluster, names)


def can_read(handle):
    try:
        return bool(handle.pread(BLOCK_SIZE, 0))
    except nbd.Error:
        return False


def test_processes_without_a_controller_learn_revocations_from_storage_servers(cluster):
    cluster.create_volume("scans", "1MiB")
    credentials = issue_credentials(cluster, "client", "alice", "--volume", "scans")
    restart_with_one_controller(cluster, "gateway-0", "storage-0")
    handle = connect_nbd(cluster, "gateway-0", credentials)
    handle.pwrite(b"a" * BLOCK_SIZE, 0)
    cluster.kill_processes("controller-0")

    cluster.run("certificates", "revoke", "alice", expected_status=None)
    wait_until(lambda: not can_read(handle), "the end of the gateway's connection")
    wait_until(lambda: is_refused(cluster, "storage-0", credentials), "a refusal of storage-0")


def test_server_serves_without_controllers_only_while_most_witnesses_answer(cluster):
    cluster.create_volume("scans", "1MiB")
    credentials = issue_credentials(cluster, "client", "alice", "--volume", "scans")
    cluster.kill_processes("controller-1", "controller-2")
    restart_with_one_controller(cluster, "gateway-0", *cluster.list_process_names("storage"))
    cluster.wait_until_healthy()
    handle = connect_nbd(cluster, "gateway-0", credentials)
    handle.pwrite(b"a" * BLOCK_SIZE, 0)
    # A process confirms a revocation only with an answer that names all three witnesses.
    issue_credentials(cluster, "operator", "former")
    assert "storage-0" not in cluster.run_json("certificates", "revoke", "former")["unconfirmed"]
    cluster.kill_processes("controller-0")
    time.sleep(1.5 * REVOCATION_TIMEOUT_SECONDS)
    handle.pwrite(b"b" * BLOCK_SIZE, 0)
    connection = connect_rpc(cluster, "storage-0", credentials)

    cluster.kill_processes("storage-1", "storage-2")

    def is_unanswered():
        try:
            probe_connection(connection)
        except OSError:
            return True
        return False

    wait_until(is_unanswered, "an unanswered request on the open connection")
    assert not is_accepted(cluster, "storage-0", credentials)
    cluster.start_process("controller-0")
    wait_until(lambda: is_accepted(cluster, "storage-0", credentials), "a renewed list")
