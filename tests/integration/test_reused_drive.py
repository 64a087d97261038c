"""A drive that held a plaintext disk is added again as an encrypted one."""

import os
from pathlib import Path

from harness.cluster import MIB
from volume_data import create_filled_volume

PAGE_SIZE = 4096


def split_pages(data):
    return {bytes(data[offset:offset + PAGE_SIZE]) for offset in range(0, len(data), PAGE_SIZE)}


def has_plaintext(path, contents):
    return not split_pages(Path(path).read_bytes()).isdisjoint(split_pages(contents))


def test_add_erases_the_plaintext_of_a_failed_disk(start_cluster):
    cluster = start_cluster(servers=4, racks=4, gateways=1, plaintext_disks="true")
    contents = create_filled_volume(cluster, "scans", 16 * MIB)
    disk = cluster.get_disk(cluster.locate_block("scans", 0)["disks"][0])
    cluster.kill_processes(disk["server"])
    cluster.wait_for_disk_state(disk["id"], "offline")
    for command in ("fail", "wait", "remove"):
        cluster.run("disk", command, disk["id"])
    with open(disk["path"], "r+b") as drive:
        drive.write(bytes(MIB))
        drive.seek(-MIB, os.SEEK_END)
        drive.write(bytes(MIB))
    config_path = Path(cluster.get_process(disk["server"])["config_path"])
    config_path.write_text(config_path.read_text().replace("encrypt_disks = false\n", ""))
    cluster.start_process(disk["server"])
    cluster.wait_until_healthy()
    assert has_plaintext(disk["path"], contents)

    added = cluster.run_json("disk", "add", "--server", disk["server"], "--path", disk["path"])
    assert cluster.get_disk(added["id"])["encrypted"]
    assert not has_plaintext(disk["path"], contents)
