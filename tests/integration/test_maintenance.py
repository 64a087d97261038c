"""Maintenance windows of servers and racks."""

import time
from concurrent.futures import ThreadPoolExecutor

from harness.cluster import MIB
from harness.polling import wait_until
from installed_fleet import install_fleet
from volume_data import assert_contents, assert_three_copies, create_filled_volume

GRACE_PERIOD = 1


def list_servers(cluster, rack):
    return sorted({disk["server"] for disk in cluster.list_disks() if disk["rack"] == rack})


def list_hazards(cluster, *target):
    return cluster.run_json("maintenance", "check", *target, expected_status=None)["hazards"]


def test_window_postpones_repair_until_it_expires(start_cluster):
    cluster = start_cluster(servers=8, disks_per_server=1, racks=4, grace_period=f"{GRACE_PERIOD}s")
    contents = create_filled_volume(cluster, "volume", 16 * MIB)
    rack = cluster.get_disk(cluster.locate_block("volume", 0)["disks"][0])["rack"]
    servers = list_servers(cluster, rack)
    extents = cluster.run_json("volume", "extents", "volume")
    cluster.run("maintenance", "start", "--rack", rack, "--wait")
    cluster.kill_processes(*servers, cluster.get_status()["leader"])
    cluster.wait_for_disk_state(cluster.list_disk_ids(servers[0])[0], "offline")
    time.sleep(5 * GRACE_PERIOD)
    assert cluster.run_json("volume", "extents", "volume") == extents
    status = cluster.get_status()
    assert (status["health"], status["min_copies"]) == ("degraded", 2)
    assert "maintenance" in [check["code"] for check in status["checks"]]

    cluster.run("maintenance", "start", "--rack", rack, "--for", "1s")
    wait_until(lambda: cluster.get_status()["min_copies"] == 3, "the repair")
    assert cluster.run_json("maintenance", "list") == []
    assert f"expired for rack={rack}" in cluster.run("events").stdout
    assert_contents(cluster.connect("volume"), contents)


def test_only_one_of_concurrent_operators_may_stop_a_server(cluster):
    create_filled_volume(cluster, "volume", 16 * MIB)
    servers = cluster.list_process_names("storage")

    def start_maintenance(server):
        return cluster.run("maintenance", "start", "--server", server, expected_status=None)

    for _ in range(3):
        cluster.run("maintenance", "check", "--server", servers[0], "--wait")
        with ThreadPoolExecutor(len(servers)) as pool:
            results = list(pool.map(start_maintenance, servers))
        assert sorted(result.returncode for result in results) == [0] + [1] * (len(servers) - 1)
        (window,) = cluster.run_json("maintenance", "list")
        assert results[servers.index(window["name"])].returncode == 0
        cluster.run("maintenance", "end", "--server", window["name"])


def test_stop_is_refused_while_another_copy_is_missing_or_flagged(start_cluster):
    cluster = start_cluster(grace_period="1h")
    create_filled_volume(cluster, "volume", MIB)
    disks = [cluster.get_disk(disk_id) for disk_id in cluster.locate_block("volume", 0)["disks"]]
    first, second = disks[0]["server"], disks[1]["server"]
    cluster.kill_processes(second)
    result = cluster.run("maintenance", "start", "--server", first, expected_status=1)
    assert "1 extents would have fewer than 2 copies" in result.stdout and second in result.stdout
    assert cluster.run_json("maintenance", "list") == []
    cluster.start_process(second)
    cluster.run("maintenance", "check", "--server", first, "--wait")

    cluster.run("evacuation", "pause")
    cluster.run("disk", "drain", disks[1]["id"], disks[2]["id"])
    assert "only on flagged disks" in list_hazards(cluster, "--server", first)[0]
    assert not cluster.run_json("maintenance", "start", "--server", first, "--force")["is_safe"]
    cluster.run("maintenance", "end", "--server", first)
    cluster.run("evacuation", "resume")
    assert_three_copies(cluster)


def test_second_loss_in_a_window_is_repaired(start_cluster):
    cluster = start_cluster(servers=6, disks_per_server=1)
    contents = create_filled_volume(cluster, "volume", 16 * MIB)
    stopped_id, dead_id, _ = cluster.run_json("volume", "extents", "volume")[0]["disks"]
    server = cluster.get_disk(stopped_id)["server"]
    cluster.run("maintenance", "start", "--server", server, "--wait")
    cluster.kill_processes(server)
    cluster.wait_for_disk_state(stopped_id, "offline")
    cluster.run("sim", "fail", dead_id)
    wait_until(lambda: cluster.get_disk(dead_id)["extent_count"] == 0, f"the repair of {dead_id}")
    assert_contents(cluster.connect("volume"), contents)


def test_machine_without_working_disks_still_counts(tmp_path):
    with install_fleet(tmp_path) as fleet:
        fleet.stop_roles("server-1", "storage")
        disk_ids = fleet.list_disk_ids("server-1")
        wait_until(
            lambda: fleet.run("disk", "fail", *disk_ids, expected_status=None).returncode == 0,
            "`disk fail` to accept the offline disks",
        )
        result = fleet.run_json("maintenance", "check", "--rack", "rack-1")
        assert [name.split()[0] for name in result["processes"]] == ["etcd", "controller"]


def test_invalid_or_blocking_requests_start_no_window(start_cluster):
    cluster = start_cluster(servers=3, disks_per_server=1, racks=3)
    assert "writes would wait" in list_hazards(cluster, "--server", "storage-0")[0]
    assert "pass --server storage-" in list_hazards(cluster, "--host", "localhost")[0]
    for arguments, status, message in [
        ("", 2, "pass --server"),
        ("--server storage-9", 1, "no disk with server=storage-9"),
        ("--host 127.0.0.99", 1, "no working disk"),
        ("--server storage-0 --force --for 2d", 1, "at most 1d"),
    ]:
        result = cluster.run("maintenance", "start", *arguments.split(), expected_status=status)
        assert message in result.stderr
    assert "was not under" in cluster.run("maintenance", "end", "--rack", "rack-0").stderr
    assert cluster.run_json("maintenance", "list") == []
