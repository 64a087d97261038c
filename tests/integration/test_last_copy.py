"""The drain of a disk with a block that has no intact copy."""

import nbd
import pytest

from data_directories import damage_stored_copy, find_stored_copies
from harness.cluster import BLOCK_SIZE, MIB
from harness.polling import wait_until
from volume_data import assert_contents, create_filled_volume


def test_drain_waits_until_the_operator_accepts_the_loss(start_cluster):
    cluster = start_cluster(
        servers=4, racks=4, disks_per_server=1, disk_size="64MiB", plaintext_disks="true"
    )
    contents = create_filled_volume(cluster, "volume", MIB)
    disk_id = cluster.locate_block("volume", 0)["disks"][0]
    assert "has no block" in cluster.run("disk", "accept-loss", disk_id, expected_status=1).stderr
    for path, offset in find_stored_copies(cluster, contents).items():
        damage_stored_copy(path, offset)

    cluster.run("disk", "drain", disk_id)
    remedy = f"evac disk accept-loss {disk_id}"
    wait_until(lambda: remedy in (cluster.get_status()["blocked_reason"] or ""), "a blocked drain")
    assert disk_id in cluster.locate_block("volume", 0)["disks"]

    cluster.run("disk", "accept-loss", disk_id)
    cluster.wait_for_disk_state(disk_id, "drained")
    handle = cluster.connect("volume")
    assert_contents(handle, contents[BLOCK_SIZE:], BLOCK_SIZE)
    with pytest.raises(nbd.Error, match="EIO"):
        handle.pread(BLOCK_SIZE, 0)
