"""`evac disk fail` gives up last copies only with --force."""

import json

import pytest

from harness.cluster import MIB
from volume_data import assert_contents, create_filled_volume


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(servers=7, disks_per_server=1, racks=7, grace_period="1h")


def stop_holders(cluster, holder_count):
    """Kills the servers of the first `holder_count` copies of "scans", and returns their disks."""
    disk_ids = cluster.locate_block("scans", 0)["disks"][:holder_count]
    disks = [cluster.get_disk(disk_id) for disk_id in disk_ids]
    cluster.kill_processes(*(disk["server"] for disk in disks))
    for disk_id in disk_ids:
        cluster.wait_for_disk_state(disk_id, "offline")
    return disks


def test_last_copies_need_force_and_the_status_does_not_advise_it(cluster):
    create_filled_volume(cluster, "scans", MIB)
    disk_ids = [disk["id"] for disk in stop_holders(cluster, 3)]
    status = cluster.get_status()
    assert status["min_copies"] == 0 and "disk fail" not in json.dumps(status)

    message = cluster.run("disk", "fail", *disk_ids, expected_status=1).stderr
    assert "1 extents of the volumes scans have data without a running copy" in message
    assert "I/O errors" in message and "--force" in message
    assert {cluster.get_disk(disk_id)["state"] for disk_id in disk_ids} == {"offline"}

    cluster.run("disk", "fail", "--force", *disk_ids[:2])
    cluster.run("disk", "fail", disk_ids[2], expected_status=1)
    cluster.run("disk", "fail", "--force", disk_ids[2])
    assert {cluster.get_disk(disk_id)["state"] for disk_id in disk_ids} == {"failed"}
    cluster.run("disk", "fail", *disk_ids)


def test_every_offline_member_must_be_named(cluster):
    contents = create_filled_volume(cluster, "scans", MIB)
    first, second = stop_holders(cluster, 2)
    message = cluster.run("disk", "fail", "--server", first["server"], expected_status=1).stderr
    assert f"does not name ({second['id']} on {second['server']})" in message
    assert "without a running copy" not in message

    cluster.run("disk", "fail", first["id"], second["id"])
    cluster.run("disk", "wait", first["id"], second["id"])
    assert_contents(cluster.connect("scans"), contents)
