"""Client load whose history is checked against the promises when the test ends."""

import contextlib
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

from history.checker import check_files
from history.records import FILE_HEADER, RECORD_LAYOUT, Kind, Outcome, read_operations

from background import drain_continuously, require_two_copies, set_disk_latency
from harness.cluster import BLOCK_SIZE, MIB
from harness.local_cluster import LocalCluster
from harness.polling import wait_until
from harness.programs import COMMAND_TIMEOUT, REPOSITORY_ROOT
from volume_data import assert_three_copies

CLIENT_IDS_PER_RECORDING = 16
MAXIMUM_DURATION = 1800


class Recording:
    """A running recorder."""

    def __init__(self, path: Path, client_count: int, arguments: list[object]) -> None:
        self.path = path
        self._client_count = client_count
        self._process = subprocess.Popen(
            [sys.executable, "-m", "history.recorder", f"--output={path}", *map(str, arguments)],
            cwd=REPOSITORY_ROOT / "tests",
        )
        wait_until(lambda: path.exists() and path.stat().st_size, f"{path=}", interval=0.02)

    def count_records(self) -> int:
        return (self.path.stat().st_size - len(FILE_HEADER)) // RECORD_LAYOUT.size

    def has_progressed(self, first_record: int, start_ns: int, operation_count: int) -> bool:
        counts = Counter(
            operation.client_id
            for operation in read_operations(self.path, first_record)
            if operation.invoke_ns >= start_ns
            and operation.outcome == Outcome.OK
            and operation.kind != Kind.CONNECT
        )
        return len(counts) == self._client_count and min(counts.values()) >= operation_count

    def request_stop(self) -> None:
        self._process.terminate()

    def wait_for_exit(self) -> None:
        status = self._process.wait(COMMAND_TIMEOUT)
        assert status == 0, f"the recorder of {self.path} exited with {status=}"


class RecordedVolume:
    """A volume that only recorders access."""

    def __init__(self, cluster: LocalCluster, name: str, size: int, shared: bool) -> None:
        # Extents of 1 MiB are not striped by default.
        flags = ["--stripe-width=3", "--stripe-unit=64KiB", *(["--shared"] if shared else [])]
        cluster.run("volume", "create", name, "--size", size, *flags)
        self.name = name
        self.recordings: list[Recording] = []
        self._block_count = size // BLOCK_SIZE
        self._uris = [cluster.get_uri(name, gateway) for gateway in (0, 1)]
        self._path_prefix = f"{cluster.directory}-{name}"

    def start_recording(
        self, writer_gateways: list[int], reader_gateways: list[int], *arguments: object
    ) -> Recording:
        clients = [f"--writer={self._uris[gateway]}" for gateway in writer_gateways]
        clients += [f"--reader={self._uris[gateway]}" for gateway in reader_gateways]
        index = len(self.recordings)
        recording = Recording(Path(f"{self._path_prefix}-{index}.history"), len(clients), [
            f"--block-count={self._block_count}",
            f"--first-client-id={index * CLIENT_IDS_PER_RECORDING}",
            f"--duration={MAXIMUM_DURATION}",
            *clients,
            *arguments,
        ])
        self.recordings.append(recording)
        return recording

    def write_all_blocks(self) -> None:
        self.start_recording([0, 0], [], "--pattern=sequential").wait_for_exit()

    def read_all_blocks(self) -> None:
        recording = self.start_recording([], [0, 1], "--pattern=sequential")
        recording.wait_for_exit()
        report = check_files([recording.path])
        assert report.operation_counts.get("read_ok") == self._block_count, f"{self.name}: {report}"

    def assert_valid_history(self, allowed_failure: Outcome | None = None) -> None:
        report = check_files(recording.path for recording in self.recordings)
        assert not report.violations, f"{self.name}: {report.violations[:10]}"
        print(f"{self.name}: {report}")
        outcomes = {Outcome[key.split("_")[1].upper()] for key in report.operation_counts}
        assert outcomes <= {Outcome.OK, allowed_failure}, f"{self.name}: {report}"


class RecordedLoad:
    """Load on an ordinary volume (one writing gateway) and a shared one (two)."""

    def __init__(self, cluster: LocalCluster, volume_size: int) -> None:
        self.ordinary = RecordedVolume(cluster, "ordinary", volume_size, shared=False)
        self.shared = RecordedVolume(cluster, "shared", volume_size, shared=True)
        self.volumes = [self.ordinary, self.shared]
        self._running: list[Recording] = []

    def start_clients(self, rate: int = 100) -> None:
        """`rate` is in operations a second per client; 0 removes the limit."""
        self._running.append(self.ordinary.start_recording([0, 0], [1], f"--rate={rate}"))
        self._running.append(self.shared.start_recording([0, 1], [], f"--rate={rate}"))

    def stop_clients(self) -> None:
        for recording in self._running:
            recording.request_stop()
        while self._running:
            self._running.pop().wait_for_exit()

    def wait_for_progress(self, operation_count: int = 50) -> None:
        """Waits until every client has completed `operation_count` new operations."""
        assert self._running, "no client is running"
        start_ns = time.monotonic_ns()
        first_records = {recording: recording.count_records() for recording in self._running}
        wait_until(
            lambda: all(
                recording.has_progressed(first_record, start_ns, operation_count)
                for recording, first_record in first_records.items()
            ),
            f"{operation_count} successful operations by every client",
        )


@contextlib.contextmanager
def record_load(
    cluster: LocalCluster,
    volume_size: int = 12 * MIB,
    rate: int = 100,
    allowed_failure: Outcome | None = None,
) -> Iterator[RecordedLoad]:
    """Runs clients on filled volumes. On exit the clients must still progress, the cluster must
    return to three copies, every block must be readable, and the history must be linearizable.
    """
    load = RecordedLoad(cluster, volume_size)
    for volume in load.volumes:
        volume.write_all_blocks()
    try:
        load.start_clients(rate)
        load.wait_for_progress(5)
        yield load
        load.wait_for_progress()
        load.stop_clients()
        # Before the reads, which would write missing copies back.
        assert_three_copies(cluster)
        for volume in load.volumes:
            volume.read_all_blocks()
    finally:
        load.stop_clients()
        for volume in load.volumes:
            volume.assert_valid_history(allowed_failure)


@contextlib.contextmanager
def record_load_during_drains(
    cluster: LocalCluster, allowed_failure: Outcome | None = None
) -> Iterator[RecordedLoad]:
    """`record_load` with continuous drains, for faults that must leave two copies."""
    with record_load(cluster, allowed_failure=allowed_failure) as load:
        set_disk_latency(cluster, "5ms")
        with require_two_copies(cluster), drain_continuously(cluster):
            yield load
        set_disk_latency(cluster, "0ms")
