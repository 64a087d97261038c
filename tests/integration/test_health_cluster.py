"""The risk score on a running cluster."""

import collections

import pytest

from harness.polling import wait_until
from recorded_load import record_load

FLAGGED_STATES = ("draining", "drained")


def test_disk_is_flagged_again_whenever_it_degrades_after_undrain(cluster):
    disk_id = cluster.list_disk_ids()[0]

    def degrade_and_undrain():
        cluster.run("sim", "degrade", disk_id)
        cluster.wait_for_disk_state(disk_id, *FLAGGED_STATES)
        cluster.run("disk", "undrain", disk_id)
        cluster.wait_for_disk_state(disk_id, "active")

    degrade_and_undrain()
    degrade_and_undrain()
    cluster.run("sim", "heal", disk_id)
    wait_until(lambda: cluster.get_disk(disk_id)["risk"] < 0.1, "a report of clean telemetry")
    degrade_and_undrain()


def test_disk_is_flagged_again_when_it_heals_and_degrades_between_two_reports(cluster):
    disk_id = cluster.list_disk_ids()[0]
    cluster.run("sim", "degrade", disk_id)
    cluster.wait_for_disk_state(disk_id, *FLAGGED_STATES)
    cluster.run("disk", "undrain", disk_id)
    cluster.run("sim", "heal", disk_id)
    cluster.run("sim", "degrade", disk_id)
    wait_until(lambda: cluster.get_disk(disk_id)["state"] in FLAGGED_STATES, "a drain", 10)


@pytest.mark.parametrize("option", ["--read-rate", "--write-rate", "--corrupt-rate"])
def test_sustained_errors_flag_only_the_faulty_disk(cluster, option):
    with record_load(cluster):
        disk_id = max(cluster.list_disks(), key=lambda disk: disk["used_bytes"])["id"]
        cluster.run("sim", "errors", disk_id, option, 0.1)
        cluster.wait_for_disk_state(disk_id, *FLAGGED_STATES)
        assert [disk["id"] for disk in cluster.list_disks() if disk["state"] != "active"] == [
            disk_id]


def test_failing_batch_raises_the_risk_of_its_other_disks_without_draining_them(start_cluster):
    # 18 disks in four firmware versions give a batch of at least five.
    cluster = start_cluster(disks_per_server=3)
    wait_until(lambda: all(disk["firmware"] for disk in cluster.list_disks()), "firmware versions")
    batches = collections.defaultdict(list)
    for disk in cluster.list_disks():
        batches[disk["firmware"]].append(disk["id"])
    batch = max(batches.values(), key=len)
    cluster.run("sim", "degrade", *batch[:3])

    def list_reassessed_disks():
        disks = {disk["id"]: disk for disk in cluster.list_disks()}
        return list(disks.values()) if disks[batch[3]]["risk"] > 0.3 else []

    # Each controller reassesses the batches on its own timer, so all checks use one answer.
    for disk in wait_until(list_reassessed_disks, "a raised risk"):
        if disk["id"] not in batch[:3]:
            assert disk["state"] == "active"
            assert (disk["risk"] > 0.3) == (disk["id"] in batch), disk
