"""The runbook's rolling upgrade, under recorded load and during drains."""

import pytest

from harness import programs
from background import drain_continuously, require_two_copies
from harness.polling import wait_until
from recorded_load import record_load
from upgrade_steps import PREVIOUS_BINARY, is_mixed, restart_process
from volume_data import assert_three_copies


@pytest.mark.skipif(not PREVIOUS_BINARY.exists(), reason="run tools/build_previous_release.sh")
def test_clients_see_no_error_and_two_copies_remain(start_cluster, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(programs, "EVAC_BINARY", PREVIOUS_BINARY)
        cluster = start_cluster(tls=True, servers=4, racks=4)
    with record_load(cluster) as load, require_two_copies(cluster), drain_continuously(cluster):
        for role in ("etcd", "controller", "storage"):
            for name in cluster.list_process_names(role):
                restart_process(cluster, name)
                load.wait_for_progress()
        assert is_mixed(cluster)
        load.stop_clients()
        for name in cluster.list_process_names("gateway"):
            restart_process(cluster, name)
        load.start_clients()
        wait_until(lambda: not is_mixed(cluster), "the switch to the new format")
        load.wait_for_progress()
    assert_three_copies(cluster)
    monkeypatch.setattr(programs, "EVAC_BINARY", PREVIOUS_BINARY)
    assert "upgrade this program" in cluster.run("volume", "list", expected_status=1).stderr


def test_wait_names_the_process_that_has_not_returned(cluster):
    for name in ("controller-1", "storage-1"):
        process = cluster.get_process(name)
        cluster.kill_processes(name)
        result = cluster.run("status", "--wait", "--timeout", "3s", expected_status=1)
        expected = process["address"] if name == "controller-1" else "storage-1 is offline"
        assert expected in result.stderr
        cluster.start_process(name)
        assert "Health          ok" in cluster.run("status", "--wait").stdout


@pytest.mark.skipif(not PREVIOUS_BINARY.exists(), reason="run tools/build_previous_release.sh")
def test_writer_from_before_the_switch_becomes_the_owner(start_cluster, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(programs, "EVAC_BINARY", PREVIOUS_BINARY)
        cluster = start_cluster(servers=3, racks=3, gateways=1)
        cluster.create_volume("scans", "4MiB")
        cluster.connect("scans").pwrite(b"old", 0)
    restart_process(cluster, "gateway-0")
    writer = cluster.connect("scans")
    writer.pwrite(b"O", 0)
    for name in cluster.list_process_names("controller") + cluster.list_process_names("storage"):
        restart_process(cluster, name)
    wait_until(lambda: cluster.run_json("volume", "show", "scans")["owner"], "the owner")
    writer.pwrite(b"L", 1)
    assert writer.pread(3, 0) == b"OLd"
    writer.shutdown()
    assert cluster.run_json("volume", "show", "scans")["owner"] is None
