"""The scenarios on the archive fleet, which is built anew for each run."""

import dataclasses
import os
import signal
import time

from cluster import JsonObject, Options, wait_until
from fleet import DISKS_PER_SERVER, STORM_DIVISOR, compare_latency, open_archive_fleet
from recording import Recording

HDD_MB_PER_SECOND = 150
DEFAULT_LATENCY_RATIO = 1.25
# For scenarios that do not check the latency ratio.
SHORT_BASELINE_SECONDS = 4


def make_result(recording: Recording, figures: JsonObject, checks: dict[str, bool]) -> JsonObject:
    return {"figures": figures, "checks": checks, "series": recording.build_series()}


def halve_memory(options: Options) -> Options:
    """Shortens the setup of a scenario that does not check the rate."""
    return dataclasses.replace(options, memory_bytes=options.memory_bytes // 2)


def check_latency_ratio(figures: JsonObject, limit: float) -> dict[str, bool]:
    return {
        f"{key} <= {limit}": figures[key] <= limit for key in ("read_p99_ratio", "write_p99_ratio")
    }


def check_storm(figures: JsonObject, options: Options) -> dict[str, bool]:
    return {
        "baseline read p99 <= 35 ms": figures["baseline"]["read_p99_ms"] <= 35,
        "baseline write p99 <= 45 ms": figures["baseline"]["write_p99_ms"] <= 45,
        "10 MB/s per healthy disk": figures["mb_per_second_per_disk"] >= 10,
        "120 healthy disks": figures["healthy_disk_count"] >= 120,
    } | check_latency_ratio(figures, options.latency_ratio or DEFAULT_LATENCY_RATIO)


def run_waves(options: Options, wave_count: int) -> JsonObject:
    """The rate includes the start and the tail of the drain."""
    with open_archive_fleet(options, group_count=wave_count) as fleet:
        ordinary_ids = fleet.select_ordinary_disks(options.disk_count // STORM_DIVISOR)
        waves = [
            group + ordinary_ids[index::wave_count]
            for index, group in enumerate(fleet.archive_groups)
        ]
        flagged_ids = [disk_id for wave in waves for disk_id in wave]
        flagged_bytes = fleet.count_used_bytes(flagged_ids)
        with fleet.record_client_load(options.baseline_seconds) as recording:
            start_time = recording.mark_event("flagged")
            for index, wave in enumerate(waves):
                if index > 0:
                    threshold = flagged_bytes // wave_count // 20
                    wait_until(
                        lambda: fleet.count_used_bytes(waves[index - 1]) < threshold,
                        f"95% of wave={index}",
                    )
                    recording.mark_event(f"wave {index + 1}")
                fleet.cluster.run("disk", "drain", *wave)
            fleet.cluster.wait_until_drained(flagged_ids)
            end_time = recording.mark_event("drained")
        healthy_count = len(fleet.ordinary_ids) - len(ordinary_ids)
        duration = end_time - start_time
        figures: JsonObject = compare_latency(recording, start_time, end_time) | {
            "healthy_disk_count": healthy_count,
            "drained_gb": flagged_bytes / 1e9,
            "drain_seconds": duration,
            "mb_per_second_per_disk": flagged_bytes / 1e6 / duration / healthy_count,
            "middle_mb_per_second_per_disk": recording.compute_copy_rate(
                start_time + duration / 4, end_time - duration / 4
            ) / healthy_count,
        }
    return make_result(recording, figures, check_storm(figures, options))


def run_storm(options: Options) -> JsonObject:
    """No evacuation, then all flags together."""
    return run_waves(options, 1)


def run_two_waves(options: Options) -> JsonObject:
    """No evacuation, then a second wave of flags shortly before the first is drained."""
    return run_waves(options, 2)


def run_one_disk(options: Options) -> JsonObject:
    """One flagged disk is copied from its peers."""
    with open_archive_fleet(options, group_size=1) as fleet:
        disk_ids = fleet.archive_groups[0]
        flagged_bytes = fleet.count_used_bytes(disk_ids)
        with fleet.record_client_load(options.baseline_seconds) as recording:
            start_time = recording.mark_event("flagged")
            fleet.cluster.run("disk", "drain", *disk_ids)
            end_time = fleet.cluster.wait_until_drained(disk_ids)
        rate = flagged_bytes / 1e6 / (end_time - start_time)
        figures: JsonObject = compare_latency(recording, start_time, end_time) | {
            "drained_gb": flagged_bytes / 1e9,
            "drain_seconds": end_time - start_time,
            "mb_per_second": rate,
            "speedup": rate / HDD_MB_PER_SECOND,
        }
    return make_result(recording, figures, {"speedup >= 10": figures["speedup"] >= 10})


def run_exposure(options: Options) -> JsonObject:
    """More flags expose extents while the work of earlier flags is queued."""
    with open_archive_fleet(halve_memory(options), remaining_share=0.9) as fleet:
        cluster, archive_ids = fleet.cluster, fleet.archive_groups[0]
        late_ids = fleet.select_ordinary_disks(options.disk_count // 10)
        with fleet.record_client_load(SHORT_BASELINE_SECONDS) as recording:
            recording.mark_event("flagged")
            cluster.run("disk", "drain", *archive_ids)
            time.sleep(1)
            start_time = recording.mark_event("exposed")
            cluster.run("disk", "drain", *late_ids)
            before = cluster.get_status()
            wait_until(lambda: cluster.get_status()["extents_at_risk"] == 0, "extents_at_risk=0")
            end_time, after = recording.mark_event("none exposed"), cluster.get_status()
            queued_bytes = fleet.count_used_bytes(archive_ids + late_ids)
            drained_time = cluster.wait_until_drained(archive_ids + late_ids)
        figures: JsonObject = compare_latency(recording, start_time, end_time) | {
            "exposed_extent_count": before["extents_at_risk"],
            "exposure_seconds": end_time - start_time,
            "cutovers_meanwhile": after["cutovers_total"] - before["cutovers_total"],
            "mb_per_second_meanwhile": recording.compute_copy_rate(start_time, end_time),
            "overtaken_gb": queued_bytes / 1e9,
            "drain_seconds": drained_time - start_time,
        }
    return make_result(recording, figures, {
        "exposure ends in the first half of the drain":
            0 < figures["exposed_extent_count"]
            and figures["exposure_seconds"] < figures["drain_seconds"] / 2,
    })


def run_server_death(options: Options) -> JsonObject:
    """A server is killed at the peak of the storm. The grace period is 0, so that all is repair."""
    remaining_share = 1 - DISKS_PER_SERVER / options.disk_count
    with open_archive_fleet(halve_memory(options), remaining_share=remaining_share) as fleet:
        cluster, disk_ids = fleet.cluster, fleet.archive_groups[0]
        pid = cluster.list_processes()["storage-3"]["pid"]
        with (
            cluster.override_grace_period("0s"),
            fleet.record_client_load(SHORT_BASELINE_SECONDS) as recording,
        ):
            recording.mark_event("flagged")
            cluster.run("disk", "drain", *disk_ids)
            time.sleep(1.5)
            kill_time = recording.mark_event("killed")
            os.kill(pid, signal.SIGKILL)
            wait_until(lambda: cluster.get_status()["min_copies"] < 3, "min_copies < 3")
            wait_until(lambda: cluster.get_status()["min_copies"] == 3, "min_copies=3")
            repair_time = recording.mark_event("repaired")
            queued_bytes = fleet.count_used_bytes(disk_ids)
            end_time = cluster.wait_until_drained(disk_ids)
        samples = recording.select_samples(kill_time, end_time)
        figures: JsonObject = compare_latency(recording, kill_time, repair_time) | {
            "degraded_extent_count": max(sample["extents_degraded"] for sample in samples),
            "repair_seconds": repair_time - kill_time,
            "overtaken_gb": queued_bytes / 1e9,
            "drain_seconds": end_time - kill_time,
        }
    return make_result(recording, figures, {
        "repair ends in the first half of the drain":
            figures["repair_seconds"] < figures["drain_seconds"] / 2,
        "longest stall <= 150 ms": figures["during"]["longest_stall_ms"] <= 150,
    })
