"""Changed-block lists, revert, clone, and backups to qcow2 chains."""

import json
import subprocess
from pathlib import Path

import nbd
import pytest

from background import set_disk_latency
from harness.cluster import BLOCK_SIZE, GIB, MIB, Cluster
from harness.polling import wait_until
from harness.programs import run_evac, run_program
from snapshot_data import (
    change_volume, connect_snapshot, get_error, list_snapshot_names, wait_for_release,
)
from test_map_recovery import wait_for_check
from volume_data import assert_contents, create_filled_volume

# The last block is incomplete.
SIZE = 5 * MIB + 1024


def create_history(cluster, name):
    """Takes the snapshots s0 to s2, the last after a growth, and returns their contents."""
    states = [create_filled_volume(cluster, name, SIZE)]
    cluster.run("snapshot", "create", f"{name}/s0")
    states.append(change_volume(cluster, name, states[0], [2, 3, 80], (10, 11)))
    cluster.run("snapshot", "create", f"{name}/s1")
    cluster.run("volume", "grow", name, "--size", "6MiB")
    states.append(change_volume(cluster, name, states[1].ljust(6 * MIB, b"\0"), [10, 90], (2,)))
    cluster.run("snapshot", "create", f"{name}/s2")
    return states


def back_up(cluster, path, directory, *flags):
    return cluster.run_json("backup", "create", path, "--directory", directory, *flags)


def interrupt_transfer(cluster, name, *arguments):
    """Kills a command while it writes to the volume `name`."""
    def has_owner():
        result = cluster.run("volume", "show", name, "--json", expected_status=None)
        return result.returncode == 0 and json.loads(result.stdout)["owner"]

    set_disk_latency(cluster, "200ms")
    with subprocess.Popen(cluster.make_command(*arguments)) as process:
        wait_until(has_owner, "the transfer's claim", interval=0.01)
        process.kill()
    set_disk_latency(cluster, "0")


def test_diff_and_dirty_bitmap_list_the_changed_and_trimmed_blocks(module_cluster):
    cluster = module_cluster
    create_history(cluster, "listed")

    def list_changes(*arguments):
        return [(row["offset"] // BLOCK_SIZE, row["length"], row["zero"])
                for row in cluster.run_json("snapshot", "diff", *arguments)]

    assert list_changes("listed/s1", "--from", "s0") == [
        (2, 2 * BLOCK_SIZE, False), (10, 2 * BLOCK_SIZE, True), (80, 1024, False)]
    assert list_changes("listed/s1") == [
        (0, 10 * BLOCK_SIZE, False), (12, SIZE - 12 * BLOCK_SIZE, False)]
    assert "later" in get_error(cluster, "snapshot", "diff", "listed/s0", "--from", "s1")
    contexts = ["base:allocation", "qemu:dirty-bitmap:s0", "qemu:dirty-bitmap:s1"]
    handle = connect_snapshot(cluster, "listed/s2", *contexts, "qemu:dirty-bitmap:s2")
    assert not handle.can_meta_context("qemu:dirty-bitmap:s2")
    status = {}
    handle.block_status(4 * BLOCK_SIZE, 0, lambda name, _, entries,
                        __: status.update({name: entries}))
    assert [status[name] for name in contexts] == [
        [2 * BLOCK_SIZE, 0, BLOCK_SIZE, 3, BLOCK_SIZE, 0],
        [2 * BLOCK_SIZE, 0, BLOCK_SIZE, 1, BLOCK_SIZE, 1],
        [2 * BLOCK_SIZE, 0, BLOCK_SIZE, 1, BLOCK_SIZE, 0],
    ]
    uri = cluster.run("snapshot", "uri", "listed/s2").stdout.strip()
    assert json.loads(run_program("nbdinfo", "--json",
                                  uri).stdout)["exports"][0]["contexts"] == contexts
    cluster.run("snapshot", "delete", "listed/s1")
    assert list_changes("listed/s2", "--from", "s0") == [
        (block, BLOCK_SIZE, block in (2, 11)) for block in (2, 3, 10, 11, 80, 90)]


def test_revert_keeps_the_size_all_snapshots_and_the_former_contents(module_cluster):
    cluster = module_cluster
    states = create_history(cluster, "reverted")
    latest = change_volume(cluster, "reverted", states[2], [0, 95], (40,))
    handle = cluster.connect("reverted")
    handle.pwrite(latest[:BLOCK_SIZE], 0)
    assert "owner" in get_error(cluster, "volume", "revert", "reverted", "s0")
    handle.shutdown()
    wait_for_release(cluster, "reverted")
    first = cluster.run_json("volume", "revert", "reverted", "s0")
    kept = first["before_revert_snapshot"]
    assert_contents(cluster.connect("reverted"), states[0].ljust(6 * MIB, b"\0"))
    assert_contents(connect_snapshot(cluster, f"reverted/{kept}"), latest)
    second = cluster.run_json("volume", "revert", "reverted", "s2", "--discard-changes")
    assert list_snapshot_names(cluster, "reverted") == [
        "s0", "s1", "s2", kept, first["reverted_snapshot"], second["reverted_snapshot"]]
    changed = change_volume(cluster, "reverted", states[2], [1])
    assert_contents(cluster.connect("reverted"), changed)


def test_interrupted_revert_clone_and_restore_are_partial_until_repeated(cluster, tmp_path):
    contents = create_filled_volume(cluster, "scans", 16 * MIB)
    cluster.run("snapshot", "create", "scans/first")
    backup = back_up(cluster, "scans/first", tmp_path / "backups")["path"]
    change_volume(cluster, "scans", contents, list(range(0, 256, 2)))
    for name, command in (("scans", ["volume", "revert", "scans", "first"]),
                          ("clone", ["volume", "clone", "scans/first", "clone"]),
                          ("restored", ["backup", "restore", backup, "restored"])):
        interrupt_transfer(cluster, name, *command)
        assert cluster.run_json("volume", "show", name)["partial"]
        wait_for_check(cluster, "volume_partial")
        with pytest.raises(nbd.Error):
            cluster.connect(name)
        assert_contents(connect_snapshot(cluster, "scans/first"), contents)
        cluster.run(*command)
        assert_contents(cluster.connect(name), contents)
    assert [name.rsplit("-", 1)[0] for name in list_snapshot_names(cluster, "scans")] == [
        "first", "before-revert", "reverted"]
    assert "exists" in get_error(cluster, "volume", "clone", "scans/first", "clone")


def test_chain_is_incremental_and_restores_with_and_without_evacstore(module_cluster, tmp_path):
    cluster, directory = module_cluster, tmp_path / "backups"
    states = create_history(cluster, "saved")
    backups = [back_up(cluster, f"saved/s{index}", directory) for index in range(3)]
    assert [backup["copied_bytes"] for backup in backups] == [
        SIZE, 2 * BLOCK_SIZE + 1024, 2 * BLOCK_SIZE]
    assert [backup["base_uuid"] for backup in backups] == [None, backups[0]["uuid"],
                                                           backups[1]["uuid"]]
    assert [len(row["holds"]) for row in cluster.run_json("snapshot", "list", "saved")] == [0, 0, 1]
    assert "held" in get_error(cluster, "snapshot", "delete", "saved/s2")
    assert "held" in get_error(cluster, "volume", "delete", "saved", "--purge")
    assert back_up(cluster, "saved/s2", directory) == backups[2] | {"copied_bytes": 0}
    listed = json.loads(run_evac("backup", "list", "--directory", directory, "--json").stdout)
    assert [row["path"] for row in listed] == [backup["path"] for backup in backups]
    for index, (backup, expected) in enumerate(zip(backups, states)):
        run_program("qemu-img", "check", backup["path"])
        run_program("qemu-img", "convert", "-O", "raw", backup["path"], tmp_path / "image")
        assert (tmp_path / "image").read_bytes() == expected
        assert json.loads(run_evac("backup", "verify", backup["path"],
                                   "--json").stdout)["errors"] == []
        cluster.run("backup", "restore", backup["path"], f"restored-{index}")
        handle = cluster.connect(f"restored-{index}")
        assert handle.get_size() == len(expected)
        assert_contents(handle, expected)
    assert back_up(cluster, "saved/s2", directory, "--full")["base_uuid"] is None


def test_sparse_volume_with_several_tables_has_a_small_valid_backup(start_cluster, tmp_path):
    cluster = start_cluster(extent_size="16MiB")
    cluster.create_volume("sparse", 3 * GIB)
    offsets = [GIB // 2 - BLOCK_SIZE, 3 * GIB - 2 * BLOCK_SIZE]
    handle = cluster.connect("sparse")
    for offset in offsets:
        handle.pwrite(b"a" * 2 * BLOCK_SIZE, offset)
    cluster.run("snapshot", "create", "sparse/first")
    path = back_up(cluster, "sparse/first", tmp_path / "backups")["path"]
    assert Path(path).stat().st_size < MIB
    run_program("qemu-img", "check", path)
    cluster.run("backup", "restore", path, "restored")
    for name in ("sparse", "restored"):
        run_program("qemu-img", "compare", "-F", "raw", path, cluster.get_uri(name))


def flip_last_byte(path):
    data = bytearray(path.read_bytes())
    data[-BLOCK_SIZE] ^= 1
    path.write_bytes(data)


def remove_base_reference(path):
    manifest = path.with_suffix(".json")
    manifest.write_text(json.dumps(json.loads(manifest.read_text()) | {"base_uuid": None}))


def nest_manifest_format(path):
    arrays = "[" * 200000 + "]" * 200000
    path.with_suffix(".json").write_text(f'{{"chunk_bytes": 0, "format": {arrays}}}')


@pytest.mark.parametrize("position, damage_file", [
    (0, flip_last_byte), (1, flip_last_byte), (0, Path.unlink), (1, remove_base_reference),
    (0, lambda path: path.write_bytes(path.read_bytes()[:-BLOCK_SIZE])),
    (0, lambda path: path.with_suffix(".json").write_text("{}")), (1, nest_manifest_format),
])
def test_damaged_chain_is_reported_and_never_restores(module_cluster, tmp_path, position,
                                                      damage_file):
    cluster, name = module_cluster, tmp_path.name[-20:].lstrip("-_")
    create_history(cluster, name)
    paths = [back_up(cluster, f"{name}/s{index}", tmp_path / "backups")["path"] for index in (0, 1)]
    damage_file(Path(paths[position]))
    report = cluster.run_json("backup", "verify", paths[1], expected_status=1)
    assert Path(paths[position]).stem in report["errors"][0]
    get_error(cluster, "backup", "restore", paths[1], f"{name}-restored")
    with pytest.raises((nbd.Error, AssertionError)):
        cluster.connect(f"{name}-restored")


def test_reader_certificate_backs_up_with_two_holds_of_its_own_name(start_cluster, tmp_path):
    cluster = start_cluster(tls=True)
    create_history(cluster, "scans")
    cluster.run("certificates", "issue", "reader", "vault", "--volume", "scans")
    reader = Cluster(cluster.directory / "certificates" / "vault")
    for index in range(3):
        back_up(reader, f"scans/s{index}", tmp_path / "backups")
    assert "only the hold 'vault'" in get_error(reader, "snapshot", "hold", "scans/s0", "other")
    [hold] = reader.run_json("snapshot", "list")[2]["holds"]
    assert hold.endswith("@vault")
    reader.run("snapshot", "hold", "scans/s0", hold)
    assert "already holds 2" in get_error(reader, "snapshot", "hold", "scans/s1", hold)
    reader.run("snapshot", "release", "scans/s0", hold)
    assert [row["holds"] for row in reader.run_json("snapshot", "list")] == [[], [], [hold]]
    for other in ("vault@other", "a@b@vault", "@vault"):
        get_error(reader, "snapshot", "hold", "scans/s0", other)
    for other in ("vault", "a@vault", "b@vault"):
        reader.run("snapshot", "hold", "scans/s0", other)
    assert "4 other holds" in get_error(reader, "snapshot", "hold", "scans/s0", "c@vault")


def test_reader_certificate_keeps_one_base_for_each_directory(start_cluster, tmp_path):
    cluster = start_cluster(tls=True)
    create_history(cluster, "scans")
    cluster.run("certificates", "issue", "reader", "vault", "--volume", "scans")
    reader = Cluster(cluster.directory / "certificates" / "vault")

    def list_holds():
        return [row["holds"] for row in reader.run_json("snapshot", "list")]

    back_up(reader, "scans/s0", tmp_path / "daily")
    [daily] = list_holds()[0]
    # A mirror with the same certificate has this hold.
    reader.run("snapshot", "hold", "scans/s0", "vault")
    reader.run("snapshot", "release", "scans/s0", daily)
    back_up(reader, "scans/s0", tmp_path / "weekly")
    [weekly] = set(list_holds()[0]) - {"vault"}
    back_up(reader, "scans/s1", tmp_path / "daily")
    assert list_holds() == [["vault", weekly], [daily], []]


def test_reader_certificate_backs_up_to_ever_new_directories(start_cluster, tmp_path):
    cluster = start_cluster(tls=True)
    cluster.create_volume("scans", MIB)
    cluster.run("certificates", "issue", "reader", "vault", "--volume", "scans")
    reader = Cluster(cluster.directory / "certificates" / "vault")
    for index in range(5):
        cluster.run("snapshot", "create", f"scans/s{index}")
        result = reader.run("backup", "create", f"scans/s{index}", "--directory",
                            tmp_path / f"week-{index}")
        assert ("released the hold" in result.stderr) == (index >= 3)
    assert [len(row["holds"]) for row in reader.run_json("snapshot", "list")] == [0, 0, 1, 1, 1]
    # A mirror's hold still fits, and no backup releases it or that of another certificate.
    reader.run("snapshot", "hold", "scans/s0", "vault")
    cluster.run("snapshot", "hold", "scans/s0", "backup-01234567@other")
    back_up(reader, "scans/s4", tmp_path / "monthly")
    assert [len(row["holds"]) for row in reader.run_json("snapshot", "list")] == [2, 0, 0, 1, 2]


def test_full_backup_of_an_earlier_snapshot_starts_a_new_chain(cluster, tmp_path):
    create_history(cluster, "scans")
    options = ["--directory", tmp_path / "backups"]
    cluster.run("backup", "create", "scans/s1", *options)
    full = cluster.run("backup", "create", "scans/s0", *options, "--full", "--json")
    assert "belongs to the former chain" in full.stderr
    later = cluster.run_json("backup", "create", "scans/s2", *options)
    assert later["base_uuid"] == json.loads(full.stdout)["uuid"]


def test_revert_keeps_its_expired_snapshot_until_it_is_complete(cluster):
    contents = create_filled_volume(cluster, "scans", 16 * MIB)
    cluster.run("snapshot", "create", "scans/good", "--keep", "1ms")
    change_volume(cluster, "scans", contents, list(range(0, 256, 2)))
    interrupt_transfer(cluster, "scans", "volume", "revert", "scans", "good")
    [hold] = cluster.run_json("snapshot", "list", "scans")[0]["holds"]
    cluster.run("snapshot", "release", "scans/good", hold)
    assert "exists" in get_error(cluster, "volume", "clone", "scans/good", "scans")
    assert "being reverted" in get_error(cluster, "snapshot", "delete", "scans/good")
    cluster.run("volume", "revert", "scans", "good")
    assert_contents(cluster.connect("scans"), contents)
    wait_until(lambda: "good" not in list_snapshot_names(cluster, "scans"), "its expiry")


def test_repeated_backup_replaces_one_whose_base_is_damaged(module_cluster, tmp_path):
    cluster, directory = module_cluster, tmp_path / "backups"
    create_history(cluster, "repeated")
    paths = [back_up(cluster, f"repeated/s{index}", directory)["path"] for index in (0, 1)]
    flip_last_byte(Path(paths[0]))
    assert back_up(cluster, "repeated/s1", directory)["base_uuid"] is None
    cluster.run("backup", "verify", paths[1])


@pytest.mark.parametrize("is_renamed", [False, True])
def test_interrupted_replacement_leaves_an_intact_chain(module_cluster, tmp_path, is_renamed):
    cluster, directory, name = module_cluster, tmp_path / "backups", f"replaced-{int(is_renamed)}"
    create_history(cluster, name)
    paths = [back_up(cluster, f"{name}/s{index}", directory)["path"] for index in range(3)]
    full = Path(back_up(cluster, f"{name}/s1", tmp_path / "other")["path"])
    # The files that `backup create --full` has before and after it renames the qcow2 file
    full.with_suffix(".json").rename(Path(paths[1]).with_suffix(".pending.json"))
    full.rename(paths[1] if is_renamed else paths[1] + ".evac-incomplete.tmp")
    cluster.run("backup", "verify", paths[2])
    back_up(cluster, f"{name}/s0", directory, "--full")
    cluster.run("backup", "verify", paths[2])
    back_up(cluster, f"{name}/s1", directory, "--full")
    cluster.run("backup", "verify", paths[2])
    assert len(list(directory.iterdir())) == 2 * len(paths)
