"""Two groups of three servers store different histories of the map, which a rebuild then joins."""

import contextlib

import nbd
import pytest

from harness.cluster import BLOCK_SIZE, MIB
from harness.polling import wait_until
from data_directories import restore_snapshot, save_snapshot
from test_map_recovery import replace_map, start_processes, wait_for_check, write_random_data
from test_restart_beside_outage import ReadTimeout, read_block
from volume_data import assert_contents, create_filled_volume

EXTENT_SIZE = MIB


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(servers=6, disks_per_server=1, racks=6, extent_size="1MiB")


def split_servers(cluster, volume):
    """Returns the servers that hold block 0 of `volume`, and the other servers."""
    disk_ids = cluster.locate_block(volume, 0)["disks"]
    holders = [cluster.get_disk(disk_id)["server"] for disk_id in disk_ids]
    return holders, sorted(set(cluster.list_process_names("storage")) - set(holders))


def wait_for_online_servers(cluster, servers):
    def has_expected_servers():
        if cluster.run("disk", "list", expected_status=None).returncode != 0:
            return False
        disks = cluster.list_disks()
        return {disk["server"] for disk in disks if disk["state"] != "offline"} == set(servers)

    wait_until(has_expected_servers, f"exactly {servers} are online")


def test_missed_rename_does_not_undo_later_deletion(cluster):
    cluster.create_volume("scans", 8 * EXTENT_SIZE)
    current_servers, outdated_servers = split_servers(cluster, "scans")
    cluster.kill_processes(*outdated_servers)
    # The rename takes effect, but its status reports the unreachable servers.
    assert "has been renamed" in cluster.run(
        "volume", "rename", "scans", "renamed", expected_status=1
    ).stderr
    cluster.kill_processes(*current_servers)
    replace_map(cluster)
    start_processes(cluster, outdated_servers)
    cluster.run("map", "reconcile", "--allow-incomplete", expected_status=1)
    cluster.run("volume", "delete", "scans", "--force")
    assert cluster.run_json("volume", "list") == []

    start_processes(cluster, current_servers)
    wait_for_online_servers(cluster, current_servers + outdated_servers)
    cluster.run("map", "reconcile")
    assert cluster.run_json("volume", "list") == []


def test_rebuild_waits_for_one_of_the_two_servers_that_store_a_rename(cluster):
    contents = create_filled_volume(cluster, "scans", EXTENT_SIZE)
    (outdated_server, *current_servers), _ = split_servers(cluster, "scans")
    cluster.kill_processes(outdated_server)
    cluster.run("volume", "rename", "scans", "renamed")
    cluster.kill_processes(*current_servers)
    replace_map(cluster)
    start_processes(cluster, [outdated_server])
    command = ("map", "reconcile", "--timeout", "15s")
    wait_until(
        lambda: "1 volumes can have outdated" in cluster.run(*command, expected_status=1).stderr,
        "the refusal of the rebuild",
    )

    start_processes(cluster, current_servers[:1])
    cluster.run("map", "reconcile")
    assert [volume["name"] for volume in cluster.run_json("volume", "list")] == ["renamed"]
    start_processes(cluster, current_servers[1:])
    assert_contents(cluster.connect("renamed"), contents)


def fail_servers(cluster, servers, remaining_servers):
    wait_for_online_servers(cluster, remaining_servers)
    cluster.run("disk", "fail", "--force", *(cluster.list_disk_ids(name)[0] for name in servers))


def roll_back_to_outdated_servers(cluster):
    """Overwrites "scans" on three servers, and then runs only the others, on an older map."""
    holders, others = split_servers(cluster, "scans")
    outdated_servers, current_servers = holders[:2] + others[:-2], holders[2:] + others[-2:]
    cluster.kill_processes(*outdated_servers)
    for name in cluster.list_process_names("etcd"):
        save_snapshot(cluster, name)
    fail_servers(cluster, outdated_servers, current_servers)
    handle, expected = write_random_data(cluster, "scans", EXTENT_SIZE)
    handle.shutdown()
    cluster.run("disk", "wait", *(cluster.list_disk_ids(name)[0] for name in outdated_servers))

    cluster.kill_processes(*current_servers, "gateway-0")
    replace_map(cluster, restore_snapshot)
    start_processes(cluster, [*outdated_servers, "gateway-0"])
    return outdated_servers, current_servers, expected


@pytest.mark.parametrize("server_count", [6, 7])
def test_outdated_servers_on_a_rolled_back_map_serve_no_overwritten_data(
    start_cluster, server_count
):
    cluster = start_cluster(
        servers=server_count, disks_per_server=1, racks=server_count, extent_size="1MiB"
    )
    create_filled_volume(cluster, "scans", EXTENT_SIZE)
    outdated_servers, current_servers, expected = roll_back_to_outdated_servers(cluster)
    wait_for_online_servers(cluster, outdated_servers)
    # A refusal or a wait is correct too.
    with contextlib.suppress(nbd.Error, ReadTimeout):
        assert read_block(cluster.connect("scans")) == expected[:BLOCK_SIZE]
    messages = {check["code"]: check["message"] for check in cluster.get_status()["checks"]}
    assert all(server in messages["map_unconfirmed"] for server in current_servers)


def test_rebuild_keeps_writes_of_both_histories_of_a_rolled_back_map(cluster):
    create_filled_volume(cluster, "scans", EXTENT_SIZE)
    outdated_servers, current_servers, expected = roll_back_to_outdated_servers(cluster)
    fail_servers(cluster, current_servers, outdated_servers)
    write_random_data(cluster, "scans", EXTENT_SIZE)[0].shutdown()
    start_processes(cluster, current_servers)
    wait_for_check(cluster, "map_recovering")
    assert "two histories" in cluster.run("map", "reconcile", expected_status=1).stdout

    cluster.kill_processes(*outdated_servers)
    fail_servers(cluster, outdated_servers, current_servers)
    cluster.run("volume", "accept-loss", "scans")
    assert_contents(cluster.connect("scans"), expected)
