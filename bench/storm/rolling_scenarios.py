"""The scenarios on the rolling fleet. Each leaves the fleet healthy for the next one."""

import statistics
import time

from cluster import BLOCK_SIZE, JsonObject
from fleet import READ_SHARE, compare_latency
from fleet_scenarios import SHORT_BASELINE_SECONDS, check_storm, make_result
from recording import run_load
from rolling_storm import RollingStorm

STORM_SECONDS = 32
# About the time in which every disk is drained once.
CYCLE_SECONDS = 15
# After a restart, the first write to each zone needs a commit, which would raise the baseline too.
ARMING_SECONDS = 15


def reach_steady_state(storm: RollingStorm) -> None:
    """A rolling storm fills and so loads the disks unevenly, and the baseline must do so too."""
    with storm.fleet.record_client_load(0), storm.flag_disks():
        time.sleep(CYCLE_SECONDS)


def run_sustained(storm: RollingStorm) -> JsonObject:
    """No evacuation, then flags in turn. Only the blocks of completed moves count."""
    fleet, cluster = storm.fleet, storm.fleet.cluster
    # A restart ends the scrubbing of earlier copies, which would raise the baseline.
    cluster.set_disk_model("hdd")
    with fleet.record_client_load(ARMING_SECONDS):
        pass
    with fleet.record_client_load(fleet.options.baseline_seconds) as recording:
        before = cluster.get_status()
        start_time = recording.mark_event("flagged")
        with storm.flag_disks():
            time.sleep(STORM_SECONDS)
            after = cluster.get_status()
            end_time = recording.mark_event("end")
    moved_bytes = BLOCK_SIZE * (after["blocks_moved_total"] - before["blocks_moved_total"])
    duration, healthy_count = end_time - start_time, statistics.mean(storm.healthy_counts)
    figures: JsonObject = compare_latency(recording, start_time, end_time) | {
        "healthy_disk_count": healthy_count,
        "drained_gb": moved_bytes / 1e9,
        "drain_seconds": duration,
        "mb_per_second_per_disk": moved_bytes / 1e6 / duration / healthy_count,
    }
    return make_result(recording, figures, check_storm(figures, fleet.options))


def run_saturation(storm: RollingStorm) -> JsonObject:
    """Closed-loop clients keep the disks' queues full during a storm, and then stop."""
    fleet = storm.fleet
    flags = {"pattern": "uniform", "queue_depth": 32, "read_share": READ_SHARE, "threads": 4}
    with fleet.record_client_load(0) as recording, run_load(fleet.other_volumes, **flags) as load:
        recording.mark_event("saturated")
        time.sleep(SHORT_BASELINE_SECONDS)
        start_time = recording.mark_event("flagged")
        with storm.flag_disks():
            time.sleep(10)
            fall_time = recording.mark_event("load falls")
            load.stop()
            time.sleep(max(fall_time + 3 - time.time(), 0))
    disk_count = statistics.mean(storm.healthy_counts)
    figures: JsonObject = {
        "saturated": recording.load.summarize_window(start_time, fall_time),
        "saturated_mb_per_second_per_disk":
            recording.compute_copy_rate(start_time + 2, fall_time) / disk_count,
        "second_2_mb_per_second_per_disk":
            recording.compute_copy_rate(fall_time + 1, fall_time + 2) / disk_count,
    }
    return make_result(recording, figures, {
        "progress at saturation": figures["saturated_mb_per_second_per_disk"] > 0.25,
        "10 MB/s per disk within 2 s": figures["second_2_mb_per_second_per_disk"] >= 10,
    })
