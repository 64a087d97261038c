"""Transfer and comparison of volume contents, and consistency checks of an idle cluster."""

import os
import tempfile
import tomllib
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any

from harness.cluster import BLOCK_SIZE, MIB, Cluster
from harness.local_cluster import LocalCluster
from harness.polling import wait_until
from rpc_connection import is_listening


def write_contents(handle: Any, contents: bytes) -> None:
    for offset in range(0, len(contents), MIB):
        handle.pwrite(contents[offset:offset + MIB], offset)


def create_filled_volume(cluster: LocalCluster, name: str, size: int) -> bytes:
    """Creates an ordinary volume of random bytes and returns them."""
    contents = os.urandom(size)
    cluster.create_volume(name, size)
    handle = cluster.connect(name)
    write_contents(handle, contents)
    handle.shutdown()
    return contents


def assert_contents(handle: Any, expected: bytes | bytearray, offset: int = 0) -> None:
    actual = b"".join(
        handle.pread(min(MIB, len(expected) - start), offset + start)
        for start in range(0, len(expected), MIB)
    )
    differing_offsets = [
        offset + start
        for start in range(0, len(expected), BLOCK_SIZE)
        if actual[start:start + BLOCK_SIZE] != expected[start:start + BLOCK_SIZE]
    ]
    assert not differing_offsets, f"unexpected contents at offsets={differing_offsets[:20]}"


def pin_running_controllers(cluster: LocalCluster, directory: Path) -> list[Cluster]:
    """Returns one client for each running controller, with its configuration in `directory`."""
    source = cluster.path / "client.toml" if cluster.path.is_dir() else cluster.path
    config = tomllib.loads(source.read_text())
    clients = []
    for address in filter(is_listening, config["controllers"]):
        text = f'controllers = ["{address}"]\n'
        if "certificates" in config:
            text += f'certificates = "{source.parent / config["certificates"]}"\n'
        path = directory / f"{address}.toml"
        path.write_text(text)
        clients.append(Cluster(path, cluster.binary))
    return clients


def wait_for_all_controllers(
    cluster: LocalCluster, condition: Callable[[Cluster], object], description: str
) -> None:
    """Waits until `condition` holds for a client of each running controller.

    A command asks a random controller, and each one receives the reports of the other processes
    separately. After `wait_until`, the next command can therefore see an earlier state.
    """
    with tempfile.TemporaryDirectory() as directory:
        clients = pin_running_controllers(cluster, Path(directory))
        assert clients, "no controller is running"
        for client in clients:
            wait_until(partial(condition, client), f"{description}, with {client.path.name}")


def assert_three_copies(cluster: LocalCluster) -> None:
    """Waits for health=ok, at which point fsck must find three intact copies of every block.

    Each controller receives its own heartbeats, so one can report `ok` before another. The second
    status therefore comes from the controller that has reported `ok` first.
    """
    with tempfile.TemporaryDirectory() as directory:
        clients = pin_running_controllers(cluster, Path(directory))
        first_client = wait_until(
            lambda: next(filter(Cluster.find_healthy_status, clients), None), "health=ok"
        )
        assert_intact_copies(cluster, first_client.get_status())
        for client in clients:
            wait_until(lambda: client.get_status()["min_copies"] == 3,
                       f"min_copies=3 after fsck, with {client.path.name}")


def assert_intact_copies(cluster: LocalCluster, status: dict | None = None) -> None:
    status = status or cluster.get_status()
    assert status["min_copies"] == 3, status
    report = cluster.run_json("fsck")
    assert (report["min_copies"], report["errors"]) == (3, []), report
    assert report["blocks_checked"] > 0, report


def wait_for_repair(cluster: LocalCluster, *damaged_ids: str) -> None:
    """Repeats fsck, which starts repairs. Each error of each run must name one of `damaged_ids`."""

    def is_clean() -> bool:
        report = cluster.run_json("fsck", expected_status=None)
        assert all(set(damaged_ids) & set(error.split()) for error in report["errors"]), report
        assert report["min_copies"] >= 3 - len(damaged_ids), report
        return not report["errors"] and report["min_copies"] == 3

    wait_until(is_clean, "fsck without errors", interval=1)


def get_used_bytes(cluster: Cluster) -> int:
    return sum(disk["used_bytes"] for disk in cluster.list_disks() if disk["state"] != "failed")
