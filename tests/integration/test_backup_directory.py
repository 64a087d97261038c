"""The lock of a backup directory, the choice of a base, and the hold that keeps it."""

import fcntl
import os
import subprocess
import time
from pathlib import Path

from harness.cluster import MIB, Cluster
from harness.polling import wait_until
from harness.programs import COMMAND_TIMEOUT
from mirror_sites import SITE_OPTIONS, start_mirror, wait_for_pull
from snapshot_data import get_error
from test_backup import back_up, create_history
from volume_data import assert_contents, create_filled_volume


def count_holds(cluster, name):
    return [len(row["holds"]) for row in cluster.run_json("snapshot", "list", name)]


def test_backup_is_refused_beside_a_running_one_of_its_volume(cluster, tmp_path):
    directory = tmp_path / "backups"
    create_filled_volume(cluster, "scans", 8 * MIB)
    for index in range(3):
        cluster.run("snapshot", "create", f"scans/s{index}")
    back_up(cluster, "scans/s0", directory)
    cluster.run("volume", "limit", "scans", "--bandwidth=64KiB")
    command = cluster.make_command("backup", "create", "scans/s1", "--directory", directory,
                                   "--full")
    with subprocess.Popen(command) as process:
        try:
            wait_until(lambda: list(directory.glob("*.tmp")), "the temporary file")
            assert "another backup" in get_error(cluster, "backup", "create", "scans/s2",
                                                 "--directory", directory)
        finally:
            cluster.run("volume", "limit", "scans", "--bandwidth=0")
        assert process.wait(COMMAND_TIMEOUT) == 0
    full_uuid = cluster.run_json("snapshot", "list", "scans")[1]["uuid"]
    assert back_up(cluster, "scans/s2", directory)["base_uuid"] == full_uuid


def test_next_backup_continues_the_new_chain_of_an_earlier_snapshot(module_cluster, tmp_path):
    cluster, directory = module_cluster, tmp_path / "backups"
    states = create_history(cluster, "chained")
    former = [back_up(cluster, f"chained/s{index}", directory) for index in (0, 2)]
    back_up(cluster, "chained/s1", directory, "--full")
    assert count_holds(cluster, "chained") == [0, 1, 0]
    cluster.run("snapshot", "create", "chained/s3")
    path = back_up(cluster, "chained/s3", directory)["path"]
    for backup in former:
        Path(backup["path"]).unlink()
    cluster.run("backup", "restore", path, "chained-restored")
    assert_contents(cluster.connect("chained-restored"), states[2])


def test_backup_of_an_earlier_snapshot_leaves_the_hold_on_the_next_base(module_cluster, tmp_path):
    cluster, directory = module_cluster, tmp_path / "backups"
    create_history(cluster, "earlier")
    back_up(cluster, "earlier/s0", directory)
    back_up(cluster, "earlier/s2", directory, "--full")
    for name in ("s0", "s1"):
        back_up(cluster, f"earlier/{name}", directory)
        assert count_holds(cluster, "earlier") == [0, 0, 1]


def test_volume_that_has_needed_larger_extents_is_restored(module_cluster, tmp_path):
    cluster = module_cluster
    cluster.run("volume", "create", "large", "--size=5TiB", "--extent-size=16GiB")
    handle = cluster.connect("large")
    handle.pwrite(b"a" * MIB, 0)
    cluster.run("snapshot", "create", "large/first")
    cluster.run("backup", "restore", back_up(cluster, "large/first", tmp_path)["path"], "copy")
    assert cluster.connect("copy").pread(MIB, 0) == b"a" * MIB


def test_backup_holds_its_snapshot_while_it_waits_for_the_directory(module_cluster, tmp_path):
    create_history(module_cluster, "waiting")
    command = module_cluster.make_command("backup", "create", "waiting/s0", "--directory", tmp_path)
    with (tmp_path / "evac-backup.lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        backup = subprocess.Popen(command, stderr=subprocess.PIPE, text=True)
        assert "Waiting for the backup" in backup.stderr.readline()
        hold_counts = count_holds(module_cluster, "waiting")
    backup.communicate(timeout=COMMAND_TIMEOUT)
    assert backup.returncode == 0
    assert hold_counts == count_holds(module_cluster, "waiting") == [1, 0, 0]


def test_waiting_backup_of_a_reader_replaces_the_hold_of_an_interrupted_one(start_cluster,
                                                                            tmp_path):
    cluster = start_cluster(tls=True)
    create_history(cluster, "scans")
    cluster.run("certificates", "issue", "reader", "vault", "--volume", "scans")
    reader = Cluster(cluster.directory / "certificates" / "vault")
    directory = tmp_path / "backups"
    back_up(reader, "scans/s0", directory)
    [hold] = reader.run_json("snapshot", "list", "scans")[0]["holds"]
    reader.run("snapshot", "hold", "scans/s1", hold)
    command = reader.make_command("backup", "create", "scans/s2", "--directory", directory)
    with (directory / "evac-backup.lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        backup = subprocess.Popen(command, stderr=subprocess.PIPE, text=True)
        assert "Waiting for the backup" in backup.stderr.readline()
        hold_counts = count_holds(cluster, "scans")
    backup.communicate(timeout=COMMAND_TIMEOUT)
    assert backup.returncode == 0
    assert hold_counts == [1, 0, 1]


def test_full_backup_of_another_volume_of_the_same_name_ends_no_chain(module_cluster, tmp_path):
    create_history(module_cluster, "twin")
    first = back_up(module_cluster, "twin/s0", tmp_path)
    module_cluster.run("volume", "rename", "twin", "first-twin")
    create_history(module_cluster, "twin")
    back_up(module_cluster, "twin/s0", tmp_path)
    assert back_up(module_cluster, "first-twin/s1", tmp_path)["base_uuid"] == first["uuid"]


def test_full_backup_on_the_secondary_ends_the_chain_of_the_primary(start_cluster, tmp_path):
    first, second = start_cluster(**SITE_OPTIONS), start_cluster(**SITE_OPTIONS)
    directory = tmp_path / "backups"
    create_filled_volume(first, "scans", MIB)
    start_mirror(first, second, "scans", "saturday")
    back_up(first, "scans/saturday", directory)
    first.run("snapshot", "create", "scans/sunday")
    wait_for_pull(second, "scans", "sunday")
    back_up(second, "scans/sunday", directory, "--full")
    first.run("snapshot", "create", "scans/monday")
    wait_for_pull(second, "scans", "monday")
    wait_until(lambda: not any(row["holds"] for row in first.run_json("snapshot", "list")
                               if row["name"] == "sunday"), "the release of the mirror's hold")
    first.run("snapshot", "delete", "scans/sunday")
    wait_until(lambda: "sunday" not in first.run("snapshot", "list").stdout, "the deletion")
    assert back_up(first, "scans/monday", directory)["base_uuid"] is None


def test_full_backup_at_the_other_site_ends_the_chain(start_cluster, tmp_path):
    first, second = start_cluster(**SITE_OPTIONS), start_cluster(**SITE_OPTIONS)
    directory = tmp_path / "backups"
    create_filled_volume(first, "scans", MIB)
    start_mirror(first, second, "scans", "monday")
    back_up(first, "scans/monday", directory)
    first.run("mirror", "demote", "scans")
    second.run("mirror", "promote", "scans")
    second.run("snapshot", "create", "scans/tuesday")
    back_up(second, "scans/tuesday", directory, "--full")
    first.run("mirror", "promote", "scans", "--force")
    # Manifests have whole seconds, and a full backup of the same second would end the new chain.
    time.sleep(1)
    backups = []
    for name in ("wednesday", "thursday"):
        first.run("snapshot", "create", f"scans/{name}")
        backups.append(back_up(first, f"scans/{name}", directory))
    assert [backup["base_uuid"] for backup in backups] == [None, backups[0]["uuid"]]


def test_backup_makes_room_again_after_another_has_taken_it(start_cluster, tmp_path):
    cluster = start_cluster(tls=True, **SITE_OPTIONS)
    cluster.create_volume("scans", MIB)
    cluster.run("snapshot", "create", "scans/monday")
    cluster.run("certificates", "issue", "reader", "vault", "--volume", "scans")
    reader = Cluster(cluster.directory / "certificates" / "vault")
    for hold in ("vault", *(f"backup-{index:08}@vault" for index in range(3))):
        reader.run("snapshot", "hold", "scans/monday", hold)
    # The full pipe stops the command at the warning between its release and its hold.
    read_end, write_end = os.pipe()
    os.write(write_end, bytes(fcntl.fcntl(write_end, fcntl.F_GETPIPE_SZ)))
    command = reader.make_command("backup", "create", "scans/monday", "--directory", tmp_path / "b")
    with subprocess.Popen(command, stderr=write_end) as backup, open(read_end, "rb") as errors:
        os.close(write_end)
        wait_until(lambda: count_holds(reader, "scans") == [3], "the release")
        reader.run("snapshot", "hold", "scans/monday", "backup-00000003@vault")
        message = errors.read().lstrip(b"\0")
    assert backup.returncode == 0, message
    assert count_holds(reader, "scans") == [4]


def test_release_of_an_absent_hold_fails(module_cluster):
    module_cluster.create_volume("released", MIB)
    module_cluster.run("snapshot", "create", "released/first")
    module_cluster.run("snapshot", "hold", "released/first", "site-b")
    assert "site-b" in get_error(module_cluster, "snapshot", "release", "released/first", "site_b")


def test_verify_takes_a_manifest_and_list_names_a_missing_base(module_cluster, tmp_path):
    create_history(module_cluster, "orphan")
    base, last = (Path(back_up(module_cluster, f"orphan/s{index}", tmp_path)["path"])
                  for index in range(2))
    module_cluster.run("backup", "verify", last.with_suffix(".json"))
    base.unlink()
    listing = module_cluster.run("backup", "list", "--directory", tmp_path)
    assert f"without its base {base.name}" in listing.stderr


def test_repair_of_a_former_backup_ends_no_chain_in_a_shared_directory(module_cluster, tmp_path):
    def create_backup(name, *flags):
        return module_cluster.run_json("backup", "create", name, "--directory", tmp_path, *flags)

    for name in ("repaired", "neighbor"):
        create_history(module_cluster, name)
    former = create_backup("repaired/s0")
    current = create_backup("repaired/s1", "--full")
    create_backup("neighbor/s0", "--full")
    Path(former["path"]).write_bytes(b"damaged")
    assert create_backup("repaired/s0")["base_uuid"] is None
    assert create_backup("repaired/s2")["base_uuid"] == current["uuid"]
