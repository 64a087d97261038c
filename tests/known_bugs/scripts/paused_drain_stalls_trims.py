"""Trims of a shared volume must not stall while one of its moves is paused.

--control pauses evacuation before the drain, so that no move is open.
"""

from evacuation_harness import Cluster, require_condition, run_scenario
from move_steps import pause_during_move

TRIM_COUNT = 6000


def run_trims():
    with Cluster(servers=4, disks_per_server=1) as cluster:
        volume = cluster.create_volume(
            "scratch", 4096, "--shared", "--extent-size", "4GiB", "--stripe-width", 1
        )
        require_condition(
            all(volume.write_blocks(index * 16, 16) for index in range(24)), "the volume is written"
        )
        pause_during_move(cluster, "scratch")
        for index in range(1024, 1024 + 2 * TRIM_COUNT, 2):
            if not volume.write_blocks(index, 1, True) or len(volume.slow_requests) == 3:
                break
        return (
            not volume.errors and len(volume.slow_requests) < 3,
            (
                f"{volume.format_counts()} slow_requests={volume.slow_requests} "
                f"{volume.errors[:1]} {cluster.get_status()}"
            ),
        )


run_scenario(run_trims)
