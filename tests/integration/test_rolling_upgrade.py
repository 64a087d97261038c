"""The runbook's rolling upgrade, under recorded load and during drains."""

import time

import pytest

from background import drain_continuously, require_two_copies
from harness.polling import wait_until
from recorded_load import record_load
from upgrade_steps import RELEASE_BINARIES, finish_upgrade, is_mixed, restart_process, use_release
from volume_data import assert_three_copies


@pytest.mark.parametrize("release", RELEASE_BINARIES)
def test_clients_see_no_error_and_two_copies_remain(start_cluster, release):
    with use_release(release):
        cluster = start_cluster(tls=True, servers=4, racks=4)
    with record_load(cluster) as load, require_two_copies(cluster), drain_continuously(cluster):
        for role in ("etcd", "controller", "storage"):
            for name in cluster.list_process_names(role):
                restart_process(cluster, name)
                load.wait_for_progress()
        assert "older release" in cluster.run("upgrade", "finish", expected_status=1).stderr
        assert is_mixed(cluster)
        load.stop_clients()
        for name in cluster.list_process_names("gateway"):
            restart_process(cluster, name)
        load.start_clients()
        finish_upgrade(cluster)
        load.wait_for_progress()
    assert_three_copies(cluster)
    with use_release(release):
        assert "upgrade this program" in cluster.run("volume", "list", expected_status=1).stderr


def test_idle_gateway_of_an_earlier_release_keeps_serving(start_cluster):
    with use_release("0.1"):
        cluster = start_cluster(servers=3, racks=3, gateways=1)
        cluster.create_volume("scans", "4MiB")
        handle = cluster.connect("scans")
    handle.pwrite(b"old", 0)
    # The gateway reports that request to a controller, for which it would connect again.
    time.sleep(5)
    for name in cluster.list_process_names("controller") + cluster.list_process_names("storage"):
        restart_process(cluster, name)
    # The gateway has no connection in this time, so nothing shows that it runs.
    time.sleep(10)
    assert is_mixed(cluster)
    handle.pwrite(b"O", 0)
    assert handle.pread(3, 0) == b"Old"


def test_only_the_first_release_deletes_without_purge_in_format_1(start_cluster):
    with use_release("0.1"):
        cluster = start_cluster(servers=3, racks=3, gateways=1)
        cluster.run("volume", "create", "scans", "--size", "1MiB")
    for name in cluster.list_process_names("controller"):
        restart_process(cluster, name)
    assert "--purge" in cluster.run("volume", "delete", "scans", expected_status=None).stderr
    with use_release("0.2"):
        assert "--purge" in cluster.run("volume", "delete", "scans", expected_status=None).stderr
    with use_release("0.1"):
        cluster.run("volume", "delete", "scans")
    assert cluster.run_json("volume", "list") == []


def test_finish_names_what_prevents_the_switch(start_cluster):
    def assert_refusal(cause):
        assert cause in cluster.run("upgrade", "finish", expected_status=1).stderr

    with use_release("0.2"):
        cluster = start_cluster(servers=3, racks=3, gateways=1)
    assert_refusal("a controller runs an older release")
    for name in cluster.list_process_names("controller") + ["storage-0", "storage-1", "gateway-0"]:
        restart_process(cluster, name)
    assert_refusal("server storage-2 runs an older release")
    cluster.kill_processes("storage-2")
    assert_refusal("of server storage-2 is offline")
    cluster.start_process("storage-2")
    cluster.wait_until_healthy()
    finish_upgrade(cluster)
    finish_upgrade(cluster)
    assert [event["kind"] for event in cluster.run_json("events")].count("upgraded") == 1


def test_wait_names_the_process_that_has_not_returned(cluster):
    for name in ("controller-1", "storage-1"):
        process = cluster.get_process(name)
        cluster.kill_processes(name)
        result = cluster.run("status", "--wait", "--timeout", "3s", expected_status=1)
        expected = process["address"] if name == "controller-1" else "storage-1 is offline"
        assert expected in result.stderr
        cluster.start_process(name)
        assert "Health          ok" in cluster.run("status", "--wait").stdout


def test_writer_from_before_the_switch_becomes_the_owner(start_cluster):
    with use_release("0.1"):
        cluster = start_cluster(servers=3, racks=3, gateways=1)
        cluster.create_volume("scans", "4MiB")
        cluster.connect("scans").pwrite(b"old", 0)
    restart_process(cluster, "gateway-0")
    writer = cluster.connect("scans")
    writer.pwrite(b"O", 0)
    for name in cluster.list_process_names("controller") + cluster.list_process_names("storage"):
        restart_process(cluster, name)
    finish_upgrade(cluster)
    wait_until(lambda: cluster.run_json("volume", "show", "scans")["owner"], "the owner")
    writer.pwrite(b"L", 1)
    assert writer.pread(3, 0) == b"OLd"
    writer.shutdown()
    assert cluster.run_json("volume", "show", "scans")["owner"] is None
