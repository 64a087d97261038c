"""The `nearline` model, compact disks and hangs on a running cluster."""

import csv
import json

from harness.cluster import BLOCK_SIZE, MIB
from harness.polling import wait_until


def test_drain_survives_kill_of_targets_with_unflushed_copies(start_cluster, tmp_path):
    cluster = start_cluster(
        servers=4, racks=4, disks_per_server=1, disk_model="nearline", compact_disks=True,
        disk_size="100GiB", extent_size="128MiB",
    )
    volume = ["--volume-size=512MiB", f"--state={tmp_path / 'state'}"]
    cluster.run("sim", "timing", "off")
    cluster.run("bench", "--mode=prefill", "--scatter", *volume)
    cluster.run("sim", "timing", "on")
    disk_id = cluster.run_json("volume", "extents", "bench-0")[0]["disks"][0]
    cluster.run("disk", "drain", disk_id)
    wait_until(
        lambda: any(disk["copied_block_count"] for disk in cluster.list_disks()), "a flushed batch"
    )
    cluster.kill_processes(*cluster.list_process_names("storage"))
    cluster.start_all()
    cluster.run("sim", "timing", "off")
    cluster.wait_for_disk_state(disk_id, "drained")
    extents = cluster.run_json("volume", "extents", "bench-0")
    assert [disk_id in extent["disks"] for extent in extents] == [False] * 4
    cluster.stop_all()
    cluster.start_all()
    cluster.wait_until_healthy()
    assert cluster.run_json("fsck")["min_copies"] == 3
    cluster.run("bench", "--mode=verify", *volume)
    assert not any(disk["checksum_errors"] for disk in cluster.list_disks())
    sizes = [path.stat().st_blocks * 512 for path in cluster.directory.rglob("*.img")]
    assert len(sizes) == 4 and sum(sizes) < 64 * MIB


def test_hang_outlasts_restart_until_healed(start_cluster):
    cluster = start_cluster(grace_period="10m")
    disk = cluster.list_disks()[0]
    cluster.run("sim", "hang", disk["id"], "--every=1s", expected_status=2)
    cluster.run("sim", "hang", disk["id"], "--for=1s", "--every=1s", expected_status=2)
    cluster.run("sim", "hang", disk["id"])
    cluster.kill_processes(disk["server"])
    neighbor_id = cluster.list_disk_ids(disk["server"])[1]
    cluster.wait_for_disk_state(neighbor_id, "offline")
    cluster.start_process(disk["server"])
    cluster.wait_for_disk_state(neighbor_id, "active")
    assert cluster.get_disk(disk["id"])["state"] == "offline"
    cluster.run("sim", "heal", disk["id"])
    cluster.wait_for_disk_state(disk["id"], "active")


def test_bench_accesses_and_traces_only_listed_ranges(cluster, tmp_path):
    ranges_path, trace_path = tmp_path / "ranges.json", tmp_path / "trace.csv"
    for offset, expected_status in ((1, 1), (64 * MIB, 1), (MIB, 0)):
        ranges = [{"offset": offset, "length": MIB, "stride": 4 * BLOCK_SIZE}]
        ranges_path.write_text(
            json.dumps({"format": "evac-bench-ranges-1", "volumes": {"bench-0": ranges}})
        )
        cluster.run(
            "bench", "--mode=prefill", "--scatter", f"--ranges={ranges_path}",
            f"--trace={trace_path}", expected_status=expected_status,
        )
    offsets = [int(row["offset"]) for row in csv.DictReader(trace_path.read_text().splitlines())]
    assert sorted(offsets) == list(range(MIB, 2 * MIB, 4 * BLOCK_SIZE))
