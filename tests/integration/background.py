"""Operator activity that runs beside a test: drains, and sampling of `min_copies`."""

import contextlib
import json
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from harness.local_cluster import LocalCluster
from harness.polling import wait_until


@contextlib.contextmanager
def repeat_in_background(action: Callable[[], None], interval: float = 0.1) -> Iterator[None]:
    """Calls `action` repeatedly until exit, and then raises its exception, if any."""
    stop = threading.Event()

    def repeat_action() -> None:
        action()
        while not stop.wait(interval):
            action()

    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(repeat_action)
        try:
            yield
        finally:
            stop.set()
        future.result()


def try_json_command(cluster: LocalCluster, *arguments: object) -> Any:
    """Returns None if the command fails, as it may while the map service is unavailable."""
    result = cluster.run(*arguments, "--json", expected_status=None)
    return json.loads(result.stdout) if result.returncode == 0 else None


@contextlib.contextmanager
def require_two_copies(cluster: LocalCluster) -> Iterator[None]:
    """Samples the status until exit, and asserts that `min_copies` never fell below 2."""
    samples = []

    def sample_status() -> None:
        if status := try_json_command(cluster, "status"):
            samples.append(status)

    with repeat_in_background(sample_status):
        yield
    assert samples, "`evac status` never succeeded"
    for status in samples:
        assert status["min_copies"] >= 2, status
        is_complete = status["min_copies"] == 3 and status["extents_blocked"] == 0
        assert status["health"] != "ok" or is_complete, status


@contextlib.contextmanager
def drain_continuously(cluster: LocalCluster) -> Iterator[None]:
    """Until exit, drains the fullest disk, returns it to service and starts the next drain."""
    ordered_ids: set[str] = set()

    def advance_drain() -> None:
        disks = try_json_command(cluster, "disk", "list") or []
        ordered = [disk for disk in disks if disk["id"] in ordered_ids]
        active = [disk for disk in disks if disk["state"] == "active"]
        if active and not any(disk["state"] == "draining" for disk in ordered):
            disk_id = max(active, key=lambda disk: int(disk["used_bytes"]))["id"]
            ordered_ids.add(disk_id)
            cluster.run("disk", "drain", disk_id, expected_status=None)
        for disk in ordered:
            if disk["state"] == "drained":
                cluster.run("disk", "undrain", disk["id"], expected_status=None)

    with repeat_in_background(advance_drain):
        yield
    for disk in wait_until(lambda: try_json_command(cluster, "disk", "list"), "`disk list`"):
        if disk["id"] in ordered_ids and disk["state"] in ("draining", "drained"):
            cluster.run("disk", "undrain", disk["id"])


def set_disk_latency(cluster: LocalCluster, latency: str) -> None:
    """Adds the same latency to every disk in service, so that a move spans many requests."""
    disks = [disk for disk in cluster.list_disks() if disk["state"] not in ("failed", "offline")]
    cluster.run("sim", "slow", *(disk["id"] for disk in disks), "--latency", latency)


def wait_for_move(cluster: LocalCluster) -> None:
    wait_until(
        lambda: (try_json_command(cluster, "status") or {}).get("moves_active"),
        "moves_active > 0",
        interval=0.01,
    )


def move_block(cluster: LocalCluster, volume: str, block_index: int, disk_id: str) -> None:
    """Moves a block off `disk_id` with a drain, and returns that disk to service."""
    before = cluster.locate_block(volume, block_index)
    assert disk_id in before["disks"], f"{disk_id=} {before=}"
    cluster.run("disk", "drain", disk_id, "--wait")
    after = cluster.locate_block(volume, block_index)
    assert disk_id not in after["disks"], f"{disk_id=} {after=}"
    assert after["epoch"] > before["epoch"] and len(set(after["disks"])) == 3, f"{before=} {after=}"
    cluster.run("disk", "undrain", disk_id)
