"""Finding, pulling and replacing disks."""

from pathlib import Path

from harness.cluster import MIB
from harness.polling import wait_until
from data_directories import restore_snapshot, save_snapshot
from installed_fleet import create_blank_file
from volume_data import assert_contents, assert_three_copies, create_filled_volume


def list_pullable_ids(cluster):
    return cluster.run("disk", "list", "--safe-to-pull", "--ids").stdout.split()


def test_failed_disk_is_replaced_without_editing_a_file(start_cluster, tmp_path):
    cluster = start_cluster(servers=3, disks_per_server=1, racks=3)
    contents = create_filled_volume(cluster, "volume", 4 * MIB)
    (disk_id,) = cluster.list_disk_ids("storage-0")
    disk = cluster.get_disk(disk_id)
    assert len({row["serial"] for row in cluster.list_disks()} - {None}) == 3
    cluster.run("sim", "fail", disk_id)
    cluster.wait_for_disk_state(disk_id, "failed")
    cluster.kill_processes("storage-0")
    cluster.start_process("storage-0")
    assert disk["serial"] in cluster.run("disk", "show", disk_id).stdout
    assert cluster.run("disk", "list", "--serial", disk["serial"].lower(), "--ids").stdout.split() \
        == [disk_id]
    assert list_pullable_ids(cluster) == []

    discovery = ["--server", "storage-0", "--device", create_blank_file(tmp_path / "new")]
    assert "--device" in cluster.run("disk", "discover", *discovery[:2], expected_status=1).stderr
    assert cluster.run_json("disk", "discover", *discovery)[0]["is_blank"]
    (new_id,) = cluster.run_json("disk", "add", "--discover", *discovery)["ids"]
    assert cluster.run_json("disk", "discover", *discovery)[0]["refusal"] == "in use"
    cluster.run("disk", "wait", disk_id)
    assert list_pullable_ids(cluster) == [disk_id]
    assert disk["serial"] in cluster.run("disk", "remove", disk_id).stdout

    Path(disk["path"]).unlink()
    cluster.kill_processes("storage-0")
    log_path = Path(cluster.get_process("storage-0")["data_directory"]).parent.glob("*.log")
    error_counts = {path: path.read_text().count("cannot open") for path in log_path}
    cluster.start_process("storage-0")
    assert_three_copies(cluster)
    assert cluster.list_disk_ids("storage-0") == [new_id]
    assert error_counts and all(
        path.read_text().count("cannot open") == count for path, count in error_counts.items()
    )
    assert_contents(cluster.connect("volume"), contents)


def test_disk_that_is_dead_at_a_start_has_an_event(cluster):
    disk = cluster.get_disk("disk-1")
    cluster.kill_processes(disk["server"])
    Path(disk["path"]).write_bytes(b"")
    cluster.start_process(disk["server"])
    cluster.wait_for_disk_state("disk-1", "failed")
    kinds = [event["kind"] for event in cluster.run_json("events", "--disk", "disk-1")]
    assert kinds.count("failed") == 1


def test_disks_are_drained_by_server_rack_or_firmware(cluster):
    create_filled_volume(cluster, "volume", 4 * MIB)
    disks = cluster.list_disks()
    for field in ("server", "rack", "firmware"):
        selection = [f"--{field}", disks[0][field]]
        expected = [disk["id"] for disk in disks if disk[field] == disks[0][field]]
        waiting = [] if field == "firmware" else ["--wait"]
        assert cluster.run_json("disk", "drain", *selection, *waiting)["disks"] == expected
        assert [row["id"] for row in cluster.list_disks() if row["state"] != "active"] == expected
        if waiting:
            assert list_pullable_ids(cluster) == expected
        cluster.run("disk", "undrain", *selection)
    assert list_pullable_ids(cluster) == []
    cluster.run("disk", "drain", "--server", "absent", expected_status=1)
    cluster.run("disk", "drain", expected_status=2)
    cluster.run("disk", "drain", "disk-1", "--rack", "rack-0", expected_status=2)


def test_no_disk_is_safe_to_pull_by_a_rolled_back_map(cluster):
    create_filled_volume(cluster, "volume", 4 * MIB)
    cluster.run("disk", "drain", "disk-1", "--wait")
    etcd_names = cluster.list_process_names("etcd")
    for name in etcd_names:
        save_snapshot(cluster, name)
    cluster.run("disk", "undrain", "disk-1")
    create_filled_volume(cluster, "later", 8 * MIB)
    names = etcd_names + cluster.list_process_names("controller")
    cluster.kill_processes(*names)
    for name in etcd_names:
        restore_snapshot(cluster, name)
    for name in names:
        cluster.start_process(name)

    def is_refused():
        result = cluster.run("disk", "list", "--safe-to-pull", "--ids", expected_status=None)
        assert result.stdout == ""
        return "no disk is safe to pull" in result.stderr

    wait_until(is_refused, "the detection of the rollback")
