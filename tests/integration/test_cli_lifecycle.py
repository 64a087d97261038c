"""One pass through every role. The sanitizer builds run this file too."""

import os

from harness.cluster import BLOCK_SIZE, MIB


def test_data_survives_drain_failure_replacement_and_restart(cluster):
    data = os.urandom(16 * MIB)
    cluster.create_volume("scans", len(data))
    cluster.connect("scans").pwrite(data, 0)

    before = cluster.locate_block("scans", 0)
    drained_id, failed_id, _ = before["disks"]
    result = cluster.run("disk", "drain", drained_id, "--wait")
    assert result.stdout == f"Drained: {drained_id}\n"
    assert result.stderr.splitlines()[-1].startswith("100% ")
    assert cluster.get_disk(drained_id)["state"] == "drained"
    after = cluster.locate_block("scans", 0)
    assert after["epoch"] > before["epoch"]
    assert drained_id not in after["disks"]

    cluster.run("sim", "fail", failed_id)
    cluster.wait_for_disk_state(failed_id, "failed")
    cluster.run("disk", "wait", failed_id)
    server = cluster.get_disk(failed_id)["server"]
    cluster.run("disk", "remove", drained_id, failed_id)
    added_id = cluster.run("disk", "add", "--server", server).stdout.strip()

    cluster.stop_all()
    cluster.start_all()
    states = {disk["id"]: disk["state"] for disk in cluster.list_disks()}
    assert added_id in states
    assert list(states.values()) == ["active"] * 11
    assert cluster.connect("scans", gateway=1).pread(len(data), 0) == data
    cluster.wait_until_healthy()
    assert cluster.run_json("fsck") == {
        "metadata_pages_repaired": 0,
        "blocks_checked": len(data) // BLOCK_SIZE, "min_copies": 3, "errors": []
    }
