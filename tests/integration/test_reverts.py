"""What a revert leaves to groups, holds and the newest snapshot."""

from harness.cluster import MIB
from harness.polling import wait_until
from snapshot_data import change_volume, connect_snapshot, get_error, list_snapshot_names
from volume_data import assert_contents, create_filled_volume


def create_group(cluster, group):
    """Returns the contents that two volumes have in the group's snapshot `intact`, by name."""
    contents = {name: create_filled_volume(cluster, name, MIB)
                for name in (f"{group}-data", f"{group}-log")}
    cluster.run("group", "create", group, *contents)
    cluster.run("snapshot", "create", f"{group}/intact")
    for name, intact in contents.items():
        change_volume(cluster, name, intact, [1])
    return contents


def test_newest_snapshot_after_a_revert_has_the_reverted_contents(module_cluster):
    cluster = module_cluster
    contents = create_group(cluster, "newest")
    cluster.run("snapshot", "create", "newest/encrypted")
    cluster.run("volume", "revert", "newest", "intact")
    for name, intact in contents.items():
        rows = cluster.run_json("snapshot", "list", name)
        assert_contents(connect_snapshot(cluster, f"{name}/{rows[-1]['name']}"), intact)
        assert [row.get("superseded", False) for row in rows] == [False, True, True, False]
    result = cluster.run_json("volume", "revert", "newest", rows[-1]["name"], "--discard-changes")
    assert result["reverted_snapshot"] is None


def test_restored_volume_returns_to_its_group_and_its_policies(module_cluster):
    cluster = module_cluster
    contents = create_group(cluster, "restored")
    cluster.run("volume", "delete", "restored-log")
    cluster.run("snapshot", "policy", "set", "restored", "short", "--every", "1s", "--keep", "1m")
    cluster.run("volume", "restore", "restored-log")
    wait_until(lambda: len(list_snapshot_names(cluster, "restored-log")) > 1, "a policy's snapshot")
    cluster.run("snapshot", "policy", "remove", "restored", "short")
    cluster.run("volume", "revert", "restored", "intact")
    for name, intact in contents.items():
        assert_contents(cluster.connect(name), intact)


def test_group_is_not_reverted_without_a_volume_of_its_snapshot(module_cluster):
    cluster = module_cluster
    create_group(cluster, "shrunk")
    cluster.run("volume", "delete", "shrunk-log")
    cluster.run("group", "delete", "shrunk")
    cluster.run("group", "create", "shrunk", "shrunk-data")
    cluster.run("volume", "restore", "shrunk-log")
    assert "'shrunk-log', which is no longer" in get_error(cluster, "volume", "revert", "shrunk",
                                                           "intact")


def test_group_is_not_reverted_to_snapshots_that_only_share_a_name(module_cluster):
    for name in create_group(module_cluster, "single"):
        module_cluster.run("snapshot", "create", f"{name}/same")
    assert "not taken together" in get_error(module_cluster, "volume", "revert", "single", "same")


def test_revert_and_clone_keep_the_holds_of_users(module_cluster):
    cluster = module_cluster
    cluster.create_volume("held", MIB)
    holds = ["revert", "clone-copy"]
    for name in ("first", "second"):
        cluster.run("snapshot", "create", f"held/{name}", "--keep", "1d")
        for hold in holds:
            cluster.run("snapshot", "hold", f"held/{name}", hold)
    cluster.run("volume", "revert", "held", "second", "--discard-changes")
    cluster.run("volume", "clone", "held/second", "copy")
    assert [row["holds"] for row in cluster.run_json("snapshot", "list", "held")] == [holds, holds]
