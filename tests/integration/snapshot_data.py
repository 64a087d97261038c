"""Reading snapshots, and a writer whose order of writes they must respect."""

import contextlib
import itertools
import os
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import nbd

from harness.cluster import BLOCK_SIZE, Cluster
from harness.local_cluster import LocalCluster
from harness.polling import wait_until

BLOCK_COUNT = 48


def connect_snapshot(cluster: Cluster, path: str, *contexts: str, gateway: int = 0) -> Any:
    handle = nbd.NBD()
    handle.set_uri_allow_local_file(True)
    for context in contexts:
        handle.add_meta_context(context)
    handle.connect_uri(cluster.run("snapshot", "uri", path, "--gateway", gateway).stdout.strip())
    return handle


def list_snapshot_names(cluster: Cluster, name: str) -> list[str]:
    return [snapshot["name"] for snapshot in cluster.run_json("snapshot", "list", name)]


def get_error(cluster: Cluster, *arguments: object) -> str:
    """Runs a command that must exit with status 1."""
    return cluster.run(*arguments, expected_status=1).stderr


def wait_for_release(cluster: Cluster, name: str) -> None:
    wait_until(lambda: cluster.run_json("volume", "show", name)["owner"] is None, "the release")


def change_volume(
    cluster: LocalCluster, name: str, contents: bytes, written: list[int],
    trimmed: tuple[int, ...] = (),
) -> bytes:
    """Gives blocks new random data or trims them, releases the volume, and returns its contents."""
    result = bytearray(contents)
    handle = cluster.connect(name)
    for block in [*written, *trimmed]:
        start = block * BLOCK_SIZE
        length = min(BLOCK_SIZE, len(result) - start)
        result[start:start + length] = bytes(length) if block in trimmed else os.urandom(length)
        if block in trimmed:
            handle.trim(length, start)
        else:
            handle.pwrite(bytes(result[start:start + length]), start)
    handle.shutdown()
    wait_for_release(cluster, name)
    return bytes(result)


def make_numbered_block(number: int) -> bytes:
    return number.to_bytes(8, "little") * (BLOCK_SIZE // 8)


class OrderedWriter:
    """Writes the numbers from 1 on to its volumes in turn, each after the previous one's reply."""

    def __init__(self, cluster: LocalCluster, names: list[str]) -> None:
        self.cluster = cluster
        self.names = names
        self.acknowledged_count = 0
        self.stop = threading.Event()

    def locate_write(self, number: int) -> tuple[int, int]:
        """Returns the indices of the volume and of the block."""
        return number % len(self.names), number // len(self.names) * 7 % BLOCK_COUNT

    def write_blocks(self) -> None:
        handles = [self.cluster.connect(name, index % 2) for index, name in enumerate(self.names)]
        for number in itertools.takewhile(lambda _: not self.stop.is_set(), itertools.count(1)):
            volume, block = self.locate_write(number)
            handles[volume].pwrite(make_numbered_block(number), block * BLOCK_SIZE)
            self.acknowledged_count = number
        for handle in handles:
            handle.shutdown()

    def wait_for_overwrite(self) -> None:
        expected_count = self.acknowledged_count + BLOCK_COUNT * len(self.names) + 1
        wait_until(lambda: self.acknowledged_count >= expected_count, "a write to every block",
                   interval=0.01)

    def take_snapshot(self, path: str, **flags: Any) -> tuple[Any, range]:
        """Returns the response, and the numbers that the snapshot's last write may have."""
        lowest = self.acknowledged_count
        response = self.cluster.run_json("snapshot", "create", path, **flags)
        return response, range(lowest, self.acknowledged_count + 2)

    def assert_prefix(self, snapshot: str, numbers: range, cluster: Cluster | None = None) -> None:
        """Asserts that `snapshot` has exactly the writes up to one of `numbers`."""
        handles = [connect_snapshot(cluster or self.cluster, f"{name}/{snapshot}", gateway=1)
                   for name in self.names]
        actual = {}
        for volume, block in itertools.product(range(len(handles)), range(BLOCK_COUNT)):
            data = handles[volume].pread(BLOCK_SIZE, block * BLOCK_SIZE)
            if number := int.from_bytes(data[:8], "little"):
                actual[volume, block] = number
            assert data == make_numbered_block(number)
        last_number = max(actual.values())
        assert last_number in numbers
        assert actual == {self.locate_write(number): number for number in range(1, last_number + 1)}


@contextlib.contextmanager
def write_in_order(cluster: LocalCluster, *names: str) -> Iterator[OrderedWriter]:
    """Creates the volumes, and writes until exit. The first volume is written through gateway 0."""
    for name in names:
        cluster.create_volume(name, BLOCK_COUNT * BLOCK_SIZE)
    writer = OrderedWriter(cluster, list(names))
    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(writer.write_blocks)
        try:
            writer.wait_for_overwrite()
            yield writer
        finally:
            writer.stop.set()
        future.result()
