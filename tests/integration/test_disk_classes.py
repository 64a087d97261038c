"""Volumes on hard disks and on SSDs of one cluster."""

from harness.cluster import MIB
from harness.polling import wait_until
from recorded_load import record_load
from volume_data import assert_contents, assert_three_copies, create_filled_volume


def list_kinds(cluster, volume):
    kinds = {disk["id"]: disk["kind"] for disk in cluster.list_disks()}
    extents = cluster.run_json("volume", "extents", volume)
    return {kinds[disk_id] for extent in extents for disk_id in extent["disks"]}


def list_ssd_ids(cluster):
    return [disk["id"] for disk in cluster.list_disks() if disk["kind"] == "ssd"]


def get_class(cluster, name):
    return next(entry for entry in cluster.get_status()["classes"] if entry["class"] == name)


def find_check(cluster, code):
    return next((check for check in cluster.get_status()["checks"] if check["code"] == code), None)


def test_class_changes_under_load_and_outlasts_a_drain(start_cluster):
    cluster = start_cluster(servers=4, racks=4, disks_per_server=1, ssd_disks_per_server=1)
    cluster.run("volume", "create", "index", "--size=8MiB", "--class=SSD")
    assert list_kinds(cluster, "index") == {"ssd"}
    cluster.run("settings", "set", "--rebalancing=off")

    with record_load(cluster, volume_size=6 * MIB):
        assert cluster.run_json("volume", "show", "ordinary")["class"] == "hdd"
        assert list_kinds(cluster, "ordinary") == {"hdd"}
        cluster.run("evacuation", "pause")
        assert cluster.run_json("volume", "set-class", "ordinary", "ssd")["class"] == "ssd"
        extent_count = len(cluster.run_json("volume", "extents", "ordinary"))
        wait_until(lambda: get_class(cluster, "ssd")["extents_misplaced"] == extent_count,
                   f"extents_misplaced={extent_count}")
        cluster.run("evacuation", "resume")
        wait_until(lambda: list_kinds(cluster, "ordinary") == {"ssd"}, "the change of class")
        cluster.run("disk", "drain", list_ssd_ids(cluster)[0], "--wait")

    cluster.run("volume", "grow", "index", "--size=32MiB")
    kinds = [list_kinds(cluster, name) for name in ("index", "ordinary", "shared")]
    assert kinds == [{"ssd"}, {"ssd"}, {"hdd"}]
    wait_until(lambda: not find_check(cluster, "wrong_disk_class"), "no wrong_disk_class")
    assert "volume set-class" in cluster.run("audit", "--volume=ordinary").stdout


def test_drain_is_blocked_but_repair_leaves_the_class(start_cluster):
    cluster = start_cluster(servers=3, racks=3, disks_per_server=1, ssd_disks_per_server=1)
    contents = create_filled_volume(cluster, "index", 4 * MIB)
    cluster.run("volume", "set-class", "index", "ssd")
    wait_until(lambda: list_kinds(cluster, "index") == {"ssd"}, "the change of class")
    wait_until(lambda: get_class(cluster, "ssd")["capacity"]["stored_bytes"] == 4 * MIB,
               "stored_bytes=4MiB in class=ssd")
    disk_id = list_ssd_ids(cluster)[0]

    cluster.run("disk", "drain", disk_id)
    wait_until(lambda: get_class(cluster, "ssd")["extents_blocked"] == 4, "extents_blocked=4")
    assert get_class(cluster, "hdd")["extents_blocked"] == 0
    check = wait_until(lambda: find_check(cluster, "extents_blocked"), "extents_blocked")
    assert "no unflagged ssd disk" in check["message"] and " of ssd in rack-" in check["action"]
    assert list_kinds(cluster, "index") == {"ssd"}

    cluster.run("sim", "fail", disk_id)
    wait_until(lambda: cluster.get_disk(disk_id)["extent_count"] == 0, "the repair")
    assert_three_copies(cluster)
    assert list_kinds(cluster, "index") == {"hdd", "ssd"}
    assert "4 extents" in find_check(cluster, "wrong_disk_class")["message"]
    assert_contents(cluster.connect("index"), contents)

    for command in (["create", "other", "--size=1MiB", "--class=ssd"],
                    ["grow", "index", "--size=64MiB"], ["set-class", "index", "ssd"]):
        result = cluster.run("volume", *command, expected_status=1)
        assert "class=ssd needs ssd disks on 3 servers" in result.stderr
    cluster.run("volume", "set-class", "index", "tape", expected_status=2)


def test_set_class_refuses_volumes_that_exceed_the_class_together(start_cluster):
    cluster = start_cluster(servers=3, racks=3, disks_per_server=2, ssd_disks_per_server=1,
                            disk_size="64MiB")
    cluster.run("evacuation", "pause")
    for name in ("first", "second"):
        cluster.run("volume", "create", name, "--size=32MiB", "--reserve")
    cluster.run("volume", "create", "thin", "--size=1GiB")
    cluster.run("volume", "set-class", "first", "ssd")
    result = cluster.run("volume", "set-class", "second", "ssd", expected_status=1)
    assert "no space to move 32" in result.stderr
    assert cluster.run_json("volume", "show", "second")["class"] == "hdd"
    cluster.run("volume", "set-class", "thin", "ssd")
