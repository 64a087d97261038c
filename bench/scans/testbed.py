"""A cluster with studies, under the load of other hospitals."""

import contextlib
import itertools
import json
import time
from collections.abc import Iterator
from pathlib import Path

from harness.bench_cluster import BenchCluster
from harness.cluster import MIB, JsonObject
from harness.image import Shape, restore_image

STUDY_SIZE = 256 * MIB
# Enough that the servers have evicted a study's unused read-ahead before it is read again.
STUDY_VOLUME_COUNT = 24
OPERATIONS_PER_DISK = 27.5
SETTLING_SECONDS = 3


class Testbed:
    """`layout_flags` are those of `evac volume create` for the volumes that hold studies."""

    def __init__(self, cluster: BenchCluster, shape: Shape, layout_flags: JsonObject) -> None:
        self.cluster = cluster
        self.shape = shape
        self.trace_path = cluster.directory / "trace.csv"
        self._layout_flags = layout_flags
        self._volume_numbers = itertools.count()
        self._study_volumes: list[str] = []
        self._study_numbers = itertools.count()

    @contextlib.contextmanager
    def start_cluster(self, image_directory: Path, disk_model: str) -> Iterator[None]:
        restore_image(self.cluster, image_directory, disk_model)
        with self.cluster.start_processes():
            with self.suspend_timing():
                # After a restart, the first write to each extent needs a commit.
                self.cluster.run_json(
                    "bench", read_share=0, duration="5s", quiet=True, **self._make_load_flags(3)
                )
                # Data follows each study, so that read-ahead beyond its end has its real cost.
                self._study_volumes = [
                    self.create_filled_volume(2 * STUDY_SIZE) for _ in range(STUDY_VOLUME_COUNT)
                ]
            yield

    @contextlib.contextmanager
    def suspend_timing(self) -> Iterator[None]:
        self.cluster.run_json("sim", "timing", "off")
        yield
        self.cluster.run_json("sim", "timing", "on")

    def _make_load_flags(self, load_factor: float = 1) -> JsonObject:
        return {
            "volume_count": self.shape.get_volume_count(), "prefilled": True, "via": "nbd",
            "ranges": self.cluster.directory / "working-set.json", "zipf_exponent": 0.8,
            "threads": 2, "rate": load_factor * OPERATIONS_PER_DISK * self.shape.disk_count,
        }

    @contextlib.contextmanager
    def start_load(self) -> Iterator[None]:
        """Writes `trace_path` at its exit."""
        with self.cluster.start_load(trace=self.trace_path, **self._make_load_flags()):
            time.sleep(SETTLING_SECONDS)
            yield

    def create_volume(self, size: int, **layout_flags: object) -> str:
        name = f"scans-{next(self._volume_numbers)}"
        flags = layout_flags or self._layout_flags
        self.cluster.run_json("volume", "create", name, size=size, **flags)
        return name

    def create_filled_volume(self, size: int, **layout_flags: object) -> str:
        volume = self.create_volume(size, **layout_flags)
        self.run_bench(volume, size, mode="prefill", request_size="1MiB")
        return volume

    def select_study_volume(self) -> str:
        return self._study_volumes[next(self._study_numbers) % STUDY_VOLUME_COUNT]

    def make_bench_flags(self, volume: str, size: int = STUDY_SIZE) -> JsonObject:
        """Returns the flags of `evac bench` for the first `size` bytes of `volume`, through NBD."""
        path = self.cluster.directory / f"{volume}-{size}.json"
        if not path.exists():
            ranges = {volume: [{"offset": 0, "length": size}]}
            path.write_text(json.dumps({"format": "evac-bench-ranges-1", "volumes": ranges}))
        return {"volume": volume, "ranges": path, "via": "nbd"}

    def run_bench(self, volume: str, size: int = STUDY_SIZE, **flags: object) -> JsonObject:
        """Every read is verified."""
        volume_flags = self.make_bench_flags(volume, size)
        return dict(self.cluster.run_json("bench", quiet=True, **volume_flags, **flags))

    def read_study(self, volume: str, request_size: str = "1MiB", queue_depth: int = 4) -> float:
        """Returns seconds. A block leaves the servers' memory when it is read, so all are cold."""
        report = self.run_bench(
            volume, mode="verify", prefilled=True, request_size=request_size,
            queue_depth=queue_depth,
        )
        return round(float(report["duration_seconds"]), 2)
