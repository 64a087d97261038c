"""The runbook's rolling upgrade, under recorded load and during drains."""

from background import drain_continuously, require_two_copies
from recorded_load import record_load
from upgrade_steps import restart_process
from volume_data import assert_three_copies


def test_clients_see_no_error_and_two_copies_remain(start_cluster):
    cluster = start_cluster(tls=True, servers=4, racks=4)
    with record_load(cluster) as load, require_two_copies(cluster), drain_continuously(cluster):
        for role in ("etcd", "controller", "storage"):
            for name in cluster.list_process_names(role):
                restart_process(cluster, name)
                load.wait_for_progress()
        load.stop_clients()
        for name in cluster.list_process_names("gateway"):
            restart_process(cluster, name)
        load.start_clients()
        load.wait_for_progress()
    assert_three_copies(cluster)


def test_wait_names_the_process_that_has_not_returned(cluster):
    for name in ("controller-1", "storage-1"):
        process = cluster.get_process(name)
        cluster.kill_processes(name)
        result = cluster.run("status", "--wait", "--timeout", "3s", expected_status=1)
        expected = process["address"] if name == "controller-1" else "storage-1 is offline"
        assert expected in result.stderr
        cluster.start_process(name)
        assert cluster.run("status", "--wait").stdout.split()[:2] == ["Health", "ok"]
