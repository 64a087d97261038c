"""Further clients that run during both the baseline and the drain, and faults in the drain."""

import contextlib
import itertools
import os
import signal
import statistics
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor

from harness.bench_cluster import BenchCluster
from harness.cluster import JsonObject
from drain import MAP_SAMPLE_SECONDS, Drain

# Runs from the warm-up to the end of the drain, and may add figures.
Disturbance = Callable[[BenchCluster, Drain, JsonObject], contextlib.AbstractContextManager[object]]

HOT_WRITES_PER_SECOND = 500
# From the flags.
RACK_LOSS_SECONDS = 5


@contextlib.contextmanager
def repeat_action(action: Callable[[], object], interval_seconds: float) -> Iterator[None]:
    is_stopped = threading.Event()

    def run_actions() -> None:
        while not is_stopped.wait(interval_seconds):
            action()

    with ThreadPoolExecutor() as executor:
        future = executor.submit(run_actions)
        try:
            yield
        finally:
            is_stopped.set()
        future.result()


def create_noisy_volume(cluster: BenchCluster, drain: Drain) -> JsonObject:
    """Returns the flags of a load on a volume whose copies are on a tenth of the disks."""
    extent_count = max(drain.shape.disk_count // 10 // 3, 1)
    size = f"{extent_count * drain.shape.extent_size // 1024}KiB"
    cluster.run_json("volume", "create", "noisy", size=size, stripe_width=1)
    cluster.run_json("bench", volume="noisy", mode="prefill", quiet=True)
    return {"volume": "noisy", "prefilled": True, "pattern": "uniform"}


@contextlib.contextmanager
def run_large_reads(cluster: BenchCluster, drain: Drain, figures: JsonObject) -> Iterator[None]:
    flags = create_noisy_volume(cluster, drain)
    with cluster.start_load(request_size="4MiB", read_share=1, rate=1, **flags):
        yield


@contextlib.contextmanager
def run_saturating_client(
    cluster: BenchCluster, drain: Drain, figures: JsonObject
) -> Iterator[None]:
    queue_depth = 4 * drain.shape.disk_count // 10
    with cluster.start_load(queue_depth=queue_depth, **create_noisy_volume(cluster, drain)):
        yield


@contextlib.contextmanager
def run_slow_client(cluster: BenchCluster, drain: Drain, figures: JsonObject) -> Iterator[None]:
    """The client is stopped for half of every second."""
    signals = itertools.cycle([signal.SIGSTOP, signal.SIGCONT])
    with (
        cluster.start_load(rate=30, **create_noisy_volume(cluster, drain)) as process,
        repeat_action(lambda: process.send_signal(next(signals)), 0.5),
    ):
        yield


@contextlib.contextmanager
def run_rack_loss(cluster: BenchCluster, drain: Drain, figures: JsonObject) -> Iterator[None]:
    """Suspends the servers of a rack without flagged disks, so that they are silent."""
    disks = cluster.list_disks()
    flagged_racks = {disk["rack"] for disk in disks if disk["id"] in drain.flagged_ids}
    rack = max({disk["rack"] for disk in disks} - flagged_racks)
    servers = {disk["server"] for disk in disks if disk["rack"] == rack}
    process_ids = [cluster.get_process(server)["pid"] for server in servers]

    def suspend_rack_if_due() -> None:
        if drain.times and time.time() >= drain.times[0] + RACK_LOSS_SECONDS:
            for process_id in process_ids:
                os.kill(process_id, signal.SIGSTOP)

    try:
        with repeat_action(suspend_rack_if_due, 0.5):
            yield
    finally:
        for process_id in process_ids:
            os.kill(process_id, signal.SIGCONT)


@contextlib.contextmanager
def run_hot_block(cluster: BenchCluster, drain: Drain, figures: JsonObject) -> Iterator[None]:
    """Rewrites one block of a flagged disk, and compares its extent's move with the other moves."""
    for index in itertools.count():
        name = f"hot-{index}"
        size = f"{drain.shape.extent_size // 1024}KiB"
        cluster.run_json("volume", "create", name, size=size, stripe_width=1)
        disk_ids = cluster.run_json("volume", "locate", name, block=0)["disks"]
        if len(set(disk_ids) & set(drain.flagged_ids)) == 1:
            break
    cluster.run_json("bench", volume=name, mode="prefill", scatter=True, quiet=True)
    moving_times = []

    def sample_extent() -> None:
        if cluster.run_json("volume", "locate", name, block=0)["moving"]:
            moving_times.append(time.time())

    with (
        cluster.start_load(
            volume=name, pattern="hot", hot_share=1, read_share=0.01, prefilled=True,
            rate=HOT_WRITES_PER_SECOND / 0.99,
        ),
        repeat_action(sample_extent, 0.5),
    ):
        yield
    sample_counts = Counter(
        (volume_index, extent_index) for _, volumes in drain.maps
        for volume_index, extents in enumerate(volumes)
        for extent_index, extent in enumerate(extents) if extent["moving"]
    )
    usual_seconds = MAP_SAMPLE_SECONDS * statistics.mean(sample_counts.values())
    hot_seconds = moving_times[-1] - moving_times[0] if drain.is_complete else float("inf")
    figures["hot_move_seconds"] = round(hot_seconds, 1)
    figures["hot_rate_share"] = round(usual_seconds / hot_seconds, 2)
