"""Moves of one-block extents, which measure the map service from end to end."""

import itertools
import signal
import time

from cluster import MIB, JsonObject, Options, open_cluster
from fleet import WARM_UP_SECONDS
from fleet_scenarios import make_result
from recording import VolumeSet, record_load, run_load

MOVE_SECONDS = 60
CLIENT_RATE = 2000
TARGET_MOVES_PER_MINUTE = 250_000


def run_block_moves(options: Options) -> JsonObject:
    """Servers are drained in turn for a minute, and a flagged disk dies halfway.

    Every client caches all entries, so each move leaves it stale. One client is also paused until
    the disk has died.
    """
    with open_cluster(
        options, options.memory_directory, disk_size="1GiB", extent_size="64KiB"
    ) as cluster:
        volumes = VolumeSet(cluster, "client", 8, 1792 * MIB)
        paused_volumes = VolumeSet(cluster, "paused", 1, 256 * MIB)
        for volume_set in (volumes, paused_volumes):
            cluster.run(*volume_set.make_arguments(mode="prefill"))
        disks = cluster.list_disks().values()
        servers = itertools.cycle(sorted({disk["server"] for disk in disks}))
        failed_ids: list[str] = []
        with (
            run_load(paused_volumes, rate=20, pattern="uniform") as paused_load,
            record_load(volumes, rate=CLIENT_RATE, pattern="uniform") as recording,
        ):
            time.sleep(WARM_UP_SECONDS)
            baseline_time = recording.mark_event("baseline")
            time.sleep(options.baseline_seconds)
            paused_load.process.send_signal(signal.SIGSTOP)
            start_time = recording.mark_event("flagged")
            try:
                while time.time() < start_time + MOVE_SECONDS or not failed_ids:
                    server = next(servers)
                    disk_ids = [
                        disk["id"] for disk in disks
                        if disk["server"] == server and disk["id"] not in failed_ids
                    ]
                    cluster.run("disk", "drain", *disk_ids)
                    if not failed_ids and time.time() > start_time + MOVE_SECONDS / 2:
                        time.sleep(0.5)
                        recording.mark_event("disk dies")
                        failed_ids.append(disk_ids.pop())
                        cluster.run("sim", "fail", *failed_ids)
                        paused_load.process.send_signal(signal.SIGCONT)
                    cluster.wait_until_drained(disk_ids + failed_ids)
                    cluster.run("disk", "undrain", *disk_ids)
            finally:
                paused_load.process.send_signal(signal.SIGCONT)
            end_time = recording.mark_event("drained")
            status = cluster.get_status()
        for volume_set in (volumes, paused_volumes):
            volume_set.verify_contents()
        cluster.run("fsck")
        figures: JsonObject = {
            "moves_per_minute": round(60 * status["cutovers_total"] / (end_time - start_time)),
            "blocks_moved": status["blocks_moved_total"],
            "baseline": recording.load.summarize_window(baseline_time, start_time - 0.25),
            "during": recording.load.summarize_window(start_time, end_time),
        }
    return make_result(recording, figures, {
        "250,000 moves a minute": figures["moves_per_minute"] >= TARGET_MOVES_PER_MINUTE,
        "three copies": status["min_copies"] == 3,
    })
