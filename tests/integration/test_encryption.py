"""Disk encryption, the cluster key, and the erasure of plaintext disks."""

import stat
from pathlib import Path

from data_directories import find_stored_copies, get_data_directory
from harness.cluster import MIB
from harness.polling import wait_until
from volume_data import assert_contents, assert_three_copies, create_filled_volume

PAGE_SIZE = 4096


def test_disks_reveal_nothing_and_one_key_file_unlocks_them_after_a_rotation(start_cluster):
    cluster = start_cluster(servers=3, racks=3, gateways=1)
    contents = create_filled_volume(cluster, "patient-scans", 8 * MIB)
    assert not find_stored_copies(cluster, contents)
    for disk in cluster.list_disks():
        stored = Path(disk["path"]).read_bytes()[2 * PAGE_SIZE:-PAGE_SIZE]
        assert disk["encrypted"] and b"patient-scans" not in stored and b"evacSLOT" not in stored

    key_id = cluster.run_json("key", "rotate")["id"]
    wait_until(
        lambda: [key for key in cluster.run_json("key", "list")
                 if (key["generation"], key["state"], key["disk_count"]) == (1, "current", 6)],
        f"all disks to use the generation of key_id={key_id}",
    )
    names = cluster.list_process_names("storage") + cluster.list_process_names("controller")
    key_paths = [get_data_directory(cluster, name) / "cluster-keys" for name in names]
    cluster.stop_all()
    for path in key_paths[1:]:
        assert stat.S_IMODE(path.stat().st_mode) == 0o600
        path.unlink()
    cluster.start_all()
    assert_contents(cluster.connect("patient-scans"), contents)
    wait_until(lambda: all(path.exists() for path in key_paths), "a key file on every machine")


def test_remove_erases_only_a_drained_plaintext_disk(start_cluster):
    cluster = start_cluster(servers=4, racks=4, gateways=1, plaintext_disks="true")
    contents = create_filled_volume(cluster, "volume", 16 * MIB)
    assert len(cluster.run_json("disk", "list", "--plaintext")) == 8
    assert "plaintext_disks" in [check["code"] for check in cluster.get_status()["checks"]]
    drained, failed, replaced = (
        cluster.get_disk(cluster.list_disk_ids(f"storage-{index}")[0]) for index in range(3)
    )
    cluster.run("disk", "drain", drained["id"], failed["id"], replaced["id"], "--wait")
    cluster.kill_processes("storage-1")
    wait_until(
        lambda: cluster.run("disk", "fail", failed["id"], expected_status=None).returncode == 0,
        "`disk fail` to accept the offline disk",
    )
    failed_contents = Path(failed["path"]).read_bytes()
    Path(replaced["path"]).unlink()
    Path(replaced["path"]).write_bytes(failed_contents)

    result = cluster.run_json("disk", "remove", drained["id"], failed["id"], replaced["id"])
    assert result["erased"] == [drained["id"]]
    assert [entry["id"] for entry in result["data_remains"]] == [failed["id"], replaced["id"]]

    cluster.kill_processes("storage-0")
    config_path = Path(cluster.get_process("storage-0")["config_path"])
    config_path.write_text(config_path.read_text().replace("encrypt_disks = false\n", ""))
    cluster.start_all()
    assert "data remains" in cluster.run("disk", "remove", failed["id"]).stdout
    assert len(cluster.list_disks()) == 5
    assert Path(drained["path"]).read_bytes() == bytes(64 * MIB)
    assert Path(failed["path"]).read_bytes() == failed_contents
    assert Path(replaced["path"]).read_bytes() == failed_contents

    added = cluster.run_json("disk", "add", "--server", "storage-0", "--path", drained["path"])
    assert cluster.get_disk(added["id"])["encrypted"]
    assert_three_copies(cluster)
    assert_contents(cluster.connect("volume"), contents)
