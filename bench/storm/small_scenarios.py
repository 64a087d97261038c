"""The scenarios that need only a dozen disks."""

import itertools
import os
import time
from pathlib import Path

from cluster import MIB, Cluster, JsonObject, Options, open_cluster, wait_until
from fleet import OPERATIONS_PER_DISK, WARM_UP_SECONDS, compare_latency
from fleet_scenarios import DEFAULT_LATENCY_RATIO, check_latency_ratio, make_result
from recording import VolumeSet, record_load

HOT_WRITE_RATE = 500
HOT_MOVE_COUNT = 20
PLANNED_FILL_LIMIT = 0.82
SHARED_DRAIN_SECONDS = 30


def run_hot_block(options: Options) -> JsonObject:
    """The extent of a block that is rewritten 500 times a second is moved repeatedly."""
    with open_cluster(
        options, options.memory_directory, disk_model="hdd", disk_size="64MiB", extent_size="4MiB"
    ) as cluster:
        volumes = VolumeSet(cluster, "hot", 1, 4 * MIB)
        volumes.fill_and_age()
        flags = {"rate": HOT_WRITE_RATE, "read_share": 0, "pattern": "hot", "hot_share": 1}
        with record_load(volumes, **flags) as recording:
            time.sleep(WARM_UP_SECONDS)
            baseline_time = recording.mark_event("baseline")
            time.sleep(options.baseline_seconds)
            start_time = recording.mark_event("flagged")
            for index in range(HOT_MOVE_COUNT):
                location = cluster.run_json("volume", "locate", "hot-0", "--block=0")
                disk_id = location["disks"][index % 3]
                cluster.run("disk", "drain", disk_id)
                cluster.wait_until_drained([disk_id])
                cluster.run("disk", "undrain", disk_id)
            end_time = recording.mark_event("drained")
        volumes.verify_contents()
        baseline = recording.load.summarize_window(baseline_time, start_time - 0.25)
        during = recording.load.summarize_window(start_time, end_time + 0.25)
    figures: JsonObject = {
        "baseline": baseline,
        "during": during,
        "seconds_per_move": (end_time - start_time) / HOT_MOVE_COUNT,
        "added_wait_ms": during["write_max_ms"] - baseline["write_p50_ms"],
    }
    return make_result(recording, figures, {
        "500 writes a second": during["operations_per_second"] >= 0.95 * HOT_WRITE_RATE,
        "no write waits 100 ms longer than the median": figures["added_wait_ms"] <= 100,
    })


def get_controller_cpu_seconds(cluster: Cluster) -> float:
    tick_count = 0
    for process in cluster.list_processes().values():
        if process["role"] == "controller":
            fields = Path(f"/proc/{process['pid']}/stat").read_text().rpartition(")")[2].split()
            tick_count += int(fields[11]) + int(fields[12])
    return tick_count / os.sysconf("SC_CLK_TCK")


def observe_blocked_drain(cluster: Cluster, flagged_ids: list[str]) -> JsonObject:
    """Waits until the drain has used up the space, and returns figures about that state."""

    def is_blocked() -> bool:
        status = cluster.get_status()
        return bool(status["extents_blocked"] > 0 and status["moves_active"] == 0)

    wait_until(is_blocked, "a blocked drain")
    time.sleep(5)
    before, cpu_seconds = cluster.get_status(), get_controller_cpu_seconds(cluster)
    time.sleep(5)
    status, disks = cluster.get_status(), cluster.list_disks()
    keys = ("extents_at_risk", "extents_blocked", "blocked_bytes", "blocked_reason")
    return {key: status[key] for key in keys} | {
        "controller_cores": (get_controller_cpu_seconds(cluster) - cpu_seconds) / 5,
        "cutovers_while_blocked": status["cutovers_total"] - before["cutovers_total"],
        "blocks_copied_to_flagged": sum(disks[key]["copied_block_count"] for key in flagged_ids),
        "highest_fill_level":
            max(disk["used_bytes"] / disk["capacity_bytes"] for disk in disks.values()),
    }


def run_few_targets(options: Options) -> JsonObject:
    """A quarter of a 70% full fleet is flagged; then a flagged disk dies and disks are added."""
    disk_count, disk_bytes = 12, 256 * MIB
    with open_cluster(
        options, options.memory_directory, servers=disk_count, disks_per_server=1,
        disk_size=f"{disk_bytes // MIB}MiB", extent_size="4MiB",
    ) as cluster:
        volumes = VolumeSet(cluster, "client", 12, int(0.7 * disk_count * disk_bytes / 3))
        volumes.fill_and_age()
        cluster.set_disk_model("hdd")
        flagged = list(cluster.list_disks().values())[:3]
        flagged_ids = [disk["id"] for disk in flagged]
        with record_load(volumes, rate=round(OPERATIONS_PER_DISK * disk_count)) as recording:
            time.sleep(WARM_UP_SECONDS)
            start_time = recording.mark_event("flagged")
            cluster.run("disk", "drain", *flagged_ids)
            figures = observe_blocked_drain(cluster, flagged_ids)
            failure_time = recording.mark_event("disk dies")
            cluster.run("sim", "fail", flagged_ids[0])
            repair_time = cluster.wait_until_drained(flagged_ids[:1])
            figures["min_copies_after_repair"] = cluster.get_status()["min_copies"]
            addition_time = recording.mark_event("disks added")
            for disk in flagged:
                cluster.run("disk", "add", "--server", disk["server"])
            end_time = cluster.wait_until_drained(flagged_ids)
        figures |= {
            "repair_seconds": repair_time - failure_time,
            "resumed_drain_seconds": end_time - addition_time,
            "during": recording.load.summarize_window(start_time, end_time),
        }
        volumes.verify_contents()
    return make_result(recording, figures, {
        "no planned move to a flagged disk": figures["blocks_copied_to_flagged"] == 0,
        "no disk overfilled": figures["highest_fill_level"] <= PLANNED_FILL_LIMIT,
        "exposed extents got the space": figures["extents_at_risk"] == 0,
        "reason and capacity shown": bool(figures["blocked_reason"] and figures["blocked_bytes"]),
        "nothing spins":
            figures["cutovers_while_blocked"] == 0 and figures["controller_cores"] < 0.25,
        "repair works": figures["min_copies_after_repair"] == 3,
    })


def run_shared_device(options: Options) -> JsonObject:
    """All disks are files on one device, without a model. They are drained in turn for 30 s."""
    with open_cluster(options, options.device_directory, disk_size="512MiB") as cluster:
        volumes = VolumeSet(cluster, "client", 12, 768 * MIB)
        volumes.fill_and_age()
        disk_ids = itertools.cycle(cluster.list_disks())
        with record_load(volumes, rate=2000, threads=2) as recording:
            time.sleep(WARM_UP_SECONDS)
            recording.mark_event("baseline")
            time.sleep(options.baseline_seconds)
            start_time = recording.mark_event("flagged")
            while time.time() < start_time + SHARED_DRAIN_SECONDS:
                disk_id = next(disk_ids)
                cluster.run("disk", "drain", disk_id)
                cluster.wait_until_drained([disk_id])
                cluster.run("disk", "undrain", disk_id)
            end_time = recording.mark_event("drained")
        volumes.verify_contents()
        figures: JsonObject = compare_latency(recording, start_time, end_time) | {
            "mb_per_second": recording.compute_copy_rate(start_time, end_time),
            "drain_seconds": end_time - start_time,
        }
    limit = options.latency_ratio or DEFAULT_LATENCY_RATIO
    return make_result(recording, figures, check_latency_ratio(figures, limit))
