"""The map is lost before any disk has stored a confirmed change."""

from harness.cluster import MIB
from test_map_recovery import replace_map, start_processes, write_random_data


def create_fenced_volume(cluster):
    cluster.create_volume("scans", MIB)
    handle, _ = write_random_data(cluster, "scans", MIB)
    handle.shutdown()
    cluster.run("volume", "fence", "scans")


def lose_map_after_command(cluster, *command):
    """Runs `command` while all storage servers are stopped, and returns whether it succeeded."""
    servers = cluster.list_process_names("storage")
    cluster.kill_processes(*servers)
    result = cluster.run(*command, expected_status=None)
    replace_map(cluster)
    start_processes(cluster, servers)
    cluster.run("map", "reconcile")
    return result.returncode == 0


def list_volume_names(cluster):
    return [volume["name"] for volume in cluster.run_json("volume", "list")]


def test_confirmed_rename_survives_map_loss_while_servers_are_stopped(cluster):
    create_fenced_volume(cluster)
    is_confirmed = lose_map_after_command(cluster, "volume", "rename", "scans", "renamed")
    assert not is_confirmed or list_volume_names(cluster) == ["renamed"]


def test_confirmed_restore_survives_map_loss_while_servers_are_stopped(cluster):
    create_fenced_volume(cluster)
    cluster.run("volume", "delete", "scans")
    is_confirmed = lose_map_after_command(cluster, "volume", "restore", "scans")
    assert not is_confirmed or list_volume_names(cluster) == ["scans"]


def test_confirmed_unfence_survives_map_loss_while_servers_are_stopped(cluster):
    cluster.create_volume("scans", MIB)
    write_random_data(cluster, "scans", MIB)
    owner = cluster.run_json("volume", "fence", "scans")["owner"]
    is_confirmed = lose_map_after_command(cluster, "volume", "unfence", "scans", owner)
    assert not is_confirmed or cluster.run_json("volume", "show", "scans")["fenced_owners"] == []


def test_confirmed_setting_survives_map_loss_while_servers_are_stopped(cluster):
    create_fenced_volume(cluster)
    is_confirmed = lose_map_after_command(cluster, "settings", "set", "--latency-ratio", 2)
    assert not is_confirmed or cluster.run_json("settings")["latency_ratio"] == 2


def test_confirmed_drain_survives_map_loss_while_servers_are_stopped(cluster):
    create_fenced_volume(cluster)
    is_confirmed = lose_map_after_command(cluster, "disk", "drain", "disk-1")
    assert not is_confirmed or cluster.run_json("disk", "list")[0]["state"] != "active"
