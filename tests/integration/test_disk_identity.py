"""Renamed devices, copies of disks, and two servers with one name."""

import os
import re
import shutil
from pathlib import Path

from harness.cluster import MIB
from harness.polling import wait_until
from harness.programs import run_evac
from volume_data import assert_contents, assert_three_copies, create_filled_volume


def wait_for_log(cluster, name, text):
    log_path = Path(cluster.get_process(name)["log_path"])
    wait_until(lambda: text in log_path.read_text(), f"'{text}' in the log of {name}")


def test_renamed_disk_returns_and_the_device_at_its_old_path_is_unchanged(start_cluster):
    cluster = start_cluster(servers=3, racks=3, gateways=1)
    old_path, new_path = cluster.directory / "sdb", cluster.directory / "sdc"
    disk_id = cluster.run_json("disk", "add", "--server", "storage-0", "--path", old_path)["id"]
    contents = create_filled_volume(cluster, "volume", 16 * MIB)
    cluster.kill_processes("storage-0")
    old_path.rename(new_path)
    other_contents = bytes(MIB) + os.urandom(62 * MIB) + bytes(MIB)
    old_path.write_bytes(other_contents)
    with Path(cluster.get_process("storage-0")["config_path"]).open("a") as config_file:
        config_file.write(f'\n[[disks]]\npath = "{new_path}"\n')
    cluster.start_process("storage-0")
    wait_for_log(cluster, "storage-0", "only `evac disk add` formats it again")
    wait_until(lambda: cluster.get_disk(disk_id)["path"] == str(new_path), "the new path")
    assert_three_copies(cluster)
    assert_contents(cluster.connect("volume"), contents)
    assert old_path.read_bytes() == other_contents
    assert "failed" not in [event["kind"] for event in cluster.run_json("events")]


def test_newcomers_are_refused_and_the_incumbent_stays(start_cluster, base_port, tmp_path):
    cluster = start_cluster(servers=3, racks=3, gateways=1)
    contents = create_filled_volume(cluster, "volume", 8 * MIB)
    disk = cluster.get_disk(cluster.list_disk_ids("storage-0")[0])
    copy_path = Path(shutil.copy(disk["path"], cluster.directory / "copy"))
    copy_contents = copy_path.read_bytes()
    for server in ("storage-0", "storage-1"):
        arguments = ("disk", "add", "--server", server, "--path", copy_path)
        assert "is a copy of" in cluster.run(*arguments, expected_status=1).stderr
    assert copy_path.read_bytes() == copy_contents

    config = Path(cluster.get_process("storage-0")["config_path"]).read_text()
    config_path = tmp_path / "newcomer.toml"
    config_path.write_text(re.sub("listen = .*", f'listen = "127.0.0.1:{base_port}"', config))
    result = run_evac("run", config_path, expected_status=1)
    assert "another server with name=storage-0 is running" in result.stderr
    # On another machine, the paths of the stopped incumbent do not exist.
    cluster.kill_processes("storage-0")
    data_directory = Path(disk["path"]).parent
    hidden_directory = data_directory.rename(cluster.directory / "hidden")
    assert "none of its disks is here" in run_evac("run", config_path, expected_status=1).stderr
    assert not list((tmp_path / "data").glob("*.img"))
    hidden_directory.rename(data_directory)

    cluster.start_all()
    assert [disk["state"] for disk in cluster.list_disks()] == ["active"] * 6
    assert_three_copies(cluster)
    assert_contents(cluster.connect("volume"), contents)
