"""Revocations in a controller that has lost both etcd and its data directory."""

import contextlib

import pytest

from harness.polling import wait_until
from background import try_json_command
from data_directories import empty_data_directory, restore_snapshot, save_snapshot
from role_methods import METHODS
from test_map_recovery import start_processes, wait_for_check
from test_revocation import connect_rpc, issue_credentials
from test_revocation_spread import is_refused, replace_controller_machines

pytestmark = pytest.mark.usefixtures("outdated_credentials")


def is_accepted(cluster, process, credentials):
    try:
        return bool(connect_rpc(cluster, process, credentials))
    except OSError:
        return False


def test_emptied_controller_runs_no_command_before_a_server_reports(start_cluster):
    cluster = start_cluster(tls=True, servers=3, disks_per_server=1, racks=3)
    revoked = issue_credentials(cluster, "operator", "former")
    cluster.run("certificates", "revoke", "former")
    servers = cluster.list_process_names("storage")
    cluster.kill_processes(*servers)
    replace_controller_machines(cluster)
    wait_until(lambda: cluster.run("status", expected_status=None).stdout, "a status")
    result = cluster.run(
        "certificates", "revoke", "operator", "--cluster", revoked, expected_status=1
    )
    assert "0 of 3 required storage servers have reported" in result.stderr
    start_processes(cluster, servers)
    cluster.run("map", "reconcile")
    assert is_refused(cluster, "controller-0", revoked)


@pytest.mark.parametrize("is_reinstalled", [False, True])
def test_server_that_lacks_the_revocation_does_not_end_the_wait(start_cluster, is_reinstalled):
    cluster = start_cluster(tls=True, servers=3, disks_per_server=1, racks=3)
    revoked = issue_credentials(cluster, "operator", "former")
    cluster.kill_processes("storage-0")
    cluster.run("certificates", "revoke", "former")
    cluster.kill_processes("storage-1", "storage-2")
    if is_reinstalled:
        empty_data_directory(cluster, "storage-0")
    replace_controller_machines(cluster)
    start_processes(cluster, ["storage-0"])
    # A server accepts connections once it has exchanged revocations with a controller.
    wait_until(lambda: is_accepted(cluster, "storage-0", revoked), "the server's listener")
    if is_reinstalled:
        wait_until(lambda: try_json_command(cluster, "disk", "list"), "the blank disk")
    result = cluster.run(
        "certificates", "revoke", "operator", "--cluster", revoked, expected_status=1
    )
    assert "of 3 required storage servers have reported" in result.stderr
    start_processes(cluster, ["storage-1"])
    wait_until(lambda: is_refused(cluster, "controller-0", revoked), "a refusal")


def test_restored_controller_runs_no_command_before_a_server_reports(start_cluster):
    cluster = start_cluster(tls=True, servers=3, disks_per_server=1, racks=3)
    revoked = issue_credentials(cluster, "operator", "former")
    names = cluster.list_process_names("etcd") + cluster.list_process_names("controller")
    for name in names:
        save_snapshot(cluster, name)
    cluster.run("certificates", "revoke", "former")
    servers = cluster.list_process_names("storage")
    cluster.kill_processes(*servers, *names)
    for name in names:
        restore_snapshot(cluster, name)
    start_processes(cluster, names)
    wait_until(lambda: try_json_command(cluster, "disk", "list"), "the restored map")
    result = cluster.run("audit", "--cluster", revoked, expected_status=1)
    assert "0 of 1 required storage servers have reported" in result.stderr
    start_processes(cluster, servers)
    cluster.run("map", "reconcile")
    assert is_refused(cluster, "controller-0", revoked)


def test_rolled_back_map_waits_for_three_servers(start_cluster):
    cluster = start_cluster(tls=True, servers=3, disks_per_server=1, racks=3)
    revoked = issue_credentials(cluster, "operator", "former")
    names = cluster.list_process_names("etcd") + cluster.list_process_names("controller")
    for name in names:
        save_snapshot(cluster, name)
    cluster.create_volume("later", "1MiB")
    cluster.connect("later").pwrite(bytes([1]) * 512, 0)
    servers = cluster.list_process_names("storage")
    cluster.kill_processes(servers[0])
    cluster.run("certificates", "revoke", "former", expected_status=None)
    cluster.kill_processes(*servers[1:], *names)
    for name in names:
        restore_snapshot(cluster, name)
    start_processes(cluster, [*names, servers[0]])

    def is_waiting():
        with contextlib.suppress(OSError):
            connection = connect_rpc(cluster, "controller-0", revoked)
            connection.call(METHODS["list_audit"])
            return b"1 of 3 required storage servers have reported" in connection.last_body
        return False

    wait_until(is_waiting, "the evidence of the rollback")
    start_processes(cluster, servers[1:])
    wait_until(lambda: is_refused(cluster, "controller-0", revoked), "a refusal")


def test_revocation_that_a_rebuild_has_missed_returns_to_the_map(start_cluster):
    cluster = start_cluster(tls=True, servers=5, disks_per_server=1, racks=5)
    revoked = issue_credentials(cluster, "operator", "former")
    servers = cluster.list_process_names("storage")
    cluster.kill_processes(*servers[:3])
    result = cluster.run("certificates", "revoke", "former", expected_status=None)
    cluster.kill_processes(*servers[3:])
    replace_controller_machines(cluster)
    start_processes(cluster, servers[:3])
    cluster.run("map", "reconcile", "--allow-incomplete")

    start_processes(cluster, servers[3:])
    wait_for_check(cluster, "map_unknown_extents")
    cluster.run("map", "reconcile")
    wait_until(lambda: is_refused(cluster, "controller-0", revoked), "a refusal")
    cluster.wait_until_healthy()
    assert result.returncode == 1 and "fewer than 3 servers have stored it" in result.stderr


def test_revocation_that_no_disk_stores_is_enforced_but_fails(start_cluster):
    cluster = start_cluster(tls=True, servers=3, disks_per_server=1, racks=3)
    revoked = issue_credentials(cluster, "operator", "former")
    servers = cluster.list_process_names("storage")
    cluster.kill_processes(*servers)
    result = cluster.run("certificates", "revoke", "former", expected_status=1)
    assert "no disk has stored it" in result.stderr
    wait_until(lambda: is_refused(cluster, "controller-0", revoked), "a refusal")
    start_processes(cluster, servers)
    cluster.wait_until_healthy()
    cluster.run("certificates", "revoke", "former")
