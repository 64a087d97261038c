"""Failure domains: firmware batches and racks, drained disks, and pushed scores."""

from harness.cluster import BLOCK_SIZE, MIB
from harness.polling import wait_until
from volume_data import assert_contents, assert_three_copies, create_filled_volume


def list_domains(cluster, volume, extent_count, key):
    """Returns the set of the values of `key` on the disks of each 1 MiB extent."""
    values = {disk["id"]: disk[key] for disk in cluster.list_disks()}
    indexes = range(0, extent_count * MIB // BLOCK_SIZE, MIB // BLOCK_SIZE)
    return [
        {values[disk_id] for disk_id in cluster.locate_block(volume, index)["disks"]}
        for index in indexes
    ]


def get_severities(cluster):
    return {check["code"]: check["severity"] for check in cluster.get_status()["checks"]}


def get_batch(cluster, firmware):
    return next(batch for batch in cluster.get_status()["batches"] if batch["firmware"] == firmware)


def test_death_of_a_newly_added_batch_loses_nothing(start_cluster):
    cluster = start_cluster(servers=5, racks=5, disks_per_server=3)
    batch_ids = [disk["id"] for disk in cluster.list_disks() if disk["firmware"] == "FW01"]
    cluster.run("disk", "drain", *batch_ids, "--wait")
    create_filled_volume(cluster, "old", 40 * MIB)
    cluster.run("disk", "undrain", *batch_ids)
    contents = create_filled_volume(cluster, "new", 12 * MIB)
    firmwares = list_domains(cluster, "new", 12, "firmware")
    assert all(len(names) == 3 for names in firmwares)
    assert any("FW01" in names for names in firmwares)
    expected = {"copy_limit": 1, "extents_with_two_copies": 0, "bytes_with_all_copies": 0}
    assert expected.items() <= get_batch(cluster, "FW01").items()

    cluster.run("sim", "fail", *batch_ids)
    assert_contents(cluster.connect("new"), contents)
    for disk_id in batch_ids:
        wait_until(lambda: cluster.get_disk(disk_id)["extent_count"] == 0, "the repair")
    assert_three_copies(cluster)


def test_suspicion_outlasts_removal_and_restart(start_cluster, tmp_path):
    cluster = start_cluster(servers=5, racks=5, disks_per_server=3)
    *removed_ids, last_id = [
        disk["id"] for disk in cluster.list_disks() if disk["firmware"] == "FW01"
    ]
    cluster.run("disk", "drain", *removed_ids, "--wait")
    cluster.run("disk", "remove", *removed_ids)
    cluster.stop_all()
    cluster.start_all()
    wait_until(lambda: get_batch(cluster, "FW01")["suspect"], "a suspect batch")
    cluster.create_volume("volume", 32 * MIB)
    assert cluster.get_disk(last_id)["extent_count"] == 0
    assert get_severities(cluster)["suspect_batch"] == "info"

    path = tmp_path / "scores.csv"
    path.write_text(f"id,risk\n{removed_ids[0]},0.3\n{last_id},0.3\n")
    assert removed_ids[0] in cluster.run("disk", "import-risk", path).stderr
    path.write_text(f"id,risk\n{removed_ids[0]},0.3\n")
    assert removed_ids[0] in cluster.run("disk", "import-risk", path).stderr
    cluster.run("disk", "set-risk", removed_ids[0], 0.3, expected_status=1)
    assert cluster.get_disk(last_id)["external_risk"] == 0.3


def test_rack_outage_spares_drained_disks_and_health_waits_for_the_rack(start_cluster):
    cluster = start_cluster(servers=5, racks=3, grace_period="1s")
    drained_id = cluster.list_disk_ids("storage-0")[0]
    cluster.run("disk", "drain", drained_id, "--wait")
    contents = create_filled_volume(cluster, "volume", 8 * MIB)
    cluster.run("evacuation", "pause")
    cluster.kill_processes("storage-2")
    wait_until(
        lambda: all(len(racks) == 2 for racks in list_domains(cluster, "volume", 8, "rack")),
        "a repair into two racks",
    )
    cluster.start_process("storage-2")
    assert cluster.get_disk(drained_id)["state"] == "drained"
    assert get_severities(cluster)["shared_rack"] == "degraded"
    cluster.run("status", "--wait", "--timeout", "2s", expected_status=1)

    cluster.run("settings", "set", "--rebalancing", "off")
    cluster.run("evacuation", "resume")
    cluster.run("status", "--wait", "--timeout", "60s")
    assert all(len(racks) == 3 for racks in list_domains(cluster, "volume", 8, "rack"))
    assert_contents(cluster.connect("volume"), contents)


def test_repair_without_another_target_announces_its_use_of_a_drained_disk(start_cluster):
    cluster = start_cluster(servers=4, racks=4, disks_per_server=1)
    drained_id, failed_id = cluster.list_disk_ids()[:2]
    cluster.run("disk", "drain", drained_id, "--wait")
    create_filled_volume(cluster, "volume", 2 * MIB)
    cluster.run("sim", "fail", failed_id)
    cluster.wait_for_disk_state(drained_id, "draining")
    assert get_severities(cluster)["drained_disk_in_use"] == "critical"
    events = cluster.run_json("events", "--disk", drained_id)
    assert events[-1]["kind"] == "refilled"

    rack = cluster.get_disk(drained_id)["rack"]
    wait_until(
        lambda: [item["rack"] for item in cluster.get_status()["rack_shortfalls"]] == [rack],
        f"a shortfall in {rack=}",
    )
    assert f" in {rack}" in cluster.run("evacuation", "plan").stdout
    assert cluster.run_json("evacuation", "plan")["rate_measured"]
    cluster.run("disk", "add", "--server", cluster.get_disk(drained_id)["server"])
    cluster.wait_for_disk_state(drained_id, "drained")
    assert "drained_disk_in_use" not in get_severities(cluster)


def test_withdrawn_scores_cancel_drains_except_that_of_a_dying_disk(cluster):
    healthy_id, dying_id = cluster.list_disk_ids()[:2]
    cluster.run("sim", "degrade", dying_id)
    cluster.wait_for_disk_state(dying_id, "drained")
    for score in (0.9, "none"):
        for disk_id in (healthy_id, dying_id):
            cluster.run("disk", "set-risk", disk_id, score)
        cluster.wait_for_disk_state(healthy_id, "active" if score == "none" else "drained")
    assert cluster.get_disk(dying_id)["state"] == "drained"
    warnings = cluster.run("disk", "undrain", healthy_id, dying_id).stderr
    assert f"{dying_id} " in warnings and f"{healthy_id} " not in warnings
