"""Sectors whose reads fail slowly."""

from data_directories import find_stored_copies
from harness.cluster import MIB
from volume_data import (
    assert_contents, assert_three_copies, create_filled_volume, wait_for_all_controllers,
    wait_for_repair,
)


def test_bad_sector_is_counted_once_and_rewritten_from_a_peer(start_cluster):
    cluster = start_cluster(servers=3, racks=3, gateways=1, plaintext_disks="true")
    contents = create_filled_volume(cluster, "volume", MIB)
    path, offset = find_stored_copies(cluster, contents).popitem()
    disk_id = next(disk["id"] for disk in cluster.list_disks() if disk["path"] == str(path))
    result = cluster.run("sim", "bad-sectors", disk_id, "--offset", "1GiB", expected_status=1)
    assert "exceed size_bytes" in result.stderr
    cluster.run("sim", "bad-sectors", disk_id, "--offset", f"{offset // 1024}KiB", "--delay", "2s")

    wait_for_repair(cluster, disk_id)
    assert_contents(cluster.connect("volume"), contents)
    assert_three_copies(cluster)
    wait_for_all_controllers(
        cluster, lambda client: client.get_disk(disk_id)["read_errors"] > 0, "a read error")
    disk = cluster.get_disk(disk_id)
    assert (disk["state"], disk["read_errors"]) == ("active", 1)
