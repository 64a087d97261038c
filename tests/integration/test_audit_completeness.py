"""Every command that takes effect has an audit record."""

import subprocess

import pytest

from harness.cluster import Cluster
from harness.polling import wait_until
from role_methods import METHODS
from rpc_connection import SUCCESS
from test_revocation import connect_rpc, issue_credentials
from test_revocation_spread import replace_controller_machines

INVOCATION_FIELD_INDEX = 65535


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(tls=True, servers=3, disks_per_server=1, racks=3)


def list_actions(cluster):
    return [record["action"] for record in cluster.run_json("audit")]


def test_command_is_recorded_although_its_controller_crashes(cluster):
    issue_credentials(cluster, "operator", "former")
    # The command waits for the confirmation of this server.
    cluster.kill_processes("storage-0")
    with subprocess.Popen(cluster.make_command("certificates", "revoke", "former")) as command:
        wait_until(lambda: "revoked" in cluster.run("certificates", "list").stdout, "the commit")
        command.kill()
    cluster.kill_processes(*cluster.list_process_names("controller"))
    cluster.start_all()
    assert list_actions(cluster).count("certificates revoke") == 1


def test_command_is_recorded_again_after_another_operator_undid_it(cluster):
    other_operator = Cluster(issue_credentials(cluster, "operator", "other"))
    cluster.run("evacuation", "pause")
    other_operator.run("evacuation", "resume")
    cluster.run("evacuation", "pause")
    names = [record["client"].partition("@")[0] for record in cluster.run_json("audit")]
    assert names[-3:] == ["operator", "other", "operator"]


def test_each_run_of_a_command_is_recorded(cluster, tmp_path):
    for index in range(3):
        cluster.run("map", "backup", tmp_path / f"{index}.backup")
    assert list_actions(cluster).count("map backup") == 3


def test_hedged_request_is_recorded_once_around_another_command(cluster):
    connection = connect_rpc(cluster, "controller-0", issue_credentials(cluster, "operator", "bob"))
    request = (METHODS["backup_map"], 0, INVOCATION_FIELD_INDEX, "12345678")
    assert connection.call(*request) == SUCCESS
    cluster.run("evacuation", "pause")
    assert connection.call(*request) == SUCCESS
    assert list_actions(cluster).count("map backup") == 1


def test_map_restore_is_recorded(cluster, tmp_path):
    cluster.create_volume("scans", "1MiB")
    cluster.run("map", "backup", tmp_path / "map.backup")
    replace_controller_machines(cluster)
    wait_until(lambda: "map_lost" in cluster.run("status", "--json", expected_status=None).stdout)
    cluster.run("map", "restore", tmp_path / "map.backup")
    cluster.run("map", "reconcile")
    wait_until(lambda: "map restore" in list_actions(cluster), "the record of the restore")
