"""Client load, and the time series of a scenario."""

import contextlib
import json
import signal
import subprocess
import threading
import time
from collections.abc import Iterator
from dataclasses import dataclass

from cluster import BLOCK_SIZE, MIB, Cluster, JsonObject, format_flags

SAMPLE_INTERVAL = 0.25
STATUS_FIELDS = ("extents_at_risk", "extents_degraded", "extents_blocked", "cutovers_total")
OPERATIONS = ("reads", "writes")


@dataclass(frozen=True)
class VolumeSet:
    """Volumes whose contents `evac bench` verifies across invocations."""

    cluster: Cluster
    prefix: str
    count: int
    total_bytes: int

    def make_arguments(self, **flags: object) -> list[str]:
        volume_mebibytes = max(self.total_bytes // self.count // (4 * MIB), 1) * 4
        return ["bench", "--quiet", *format_flags(
            volume_prefix=self.prefix, volume_count=self.count,
            volume_size=f"{volume_mebibytes}MiB",
            state=self.cluster.directory / f"{self.prefix}.state", **flags,
        )]

    def fill_and_age(self) -> float:
        """Writes every block, then rewrites random ones; returns the rewrites per block."""
        fill = self.cluster.run_json(*self.make_arguments(mode="prefill"))
        rewrite_count = 0
        while rewrite_count < fill["writes"]["count"]:
            duration = f"{max(int(fill['duration_seconds'] * 300), 100)}ms"
            arguments = self.make_arguments(pattern="uniform", read_share=0, duration=duration)
            rewrite_count += self.cluster.run_json(*arguments)["writes"]["count"]
        return float(rewrite_count / fill["writes"]["count"])

    def verify_contents(self) -> None:
        self.cluster.run(*self.make_arguments(mode="verify"))


class Load:
    """A running `evac bench`, which verifies every read."""

    def __init__(self, volumes: VolumeSet, **flags: object) -> None:
        self.cluster = volumes.cluster
        self.path = self.cluster.directory / f"{volumes.prefix}.json"
        self.report: JsonObject = {}
        arguments = volumes.make_arguments(duration="1h", interval="250ms", **flags)
        with self.path.open("w") as output:
            self.process = subprocess.Popen(
                self.cluster.make_command(*arguments, "--json"), stdout=output
            )

    def stop(self) -> None:
        """Raises RuntimeError if a request failed or a read was wrong."""
        if self.process.returncode is not None:
            return
        self.process.send_signal(signal.SIGINT)
        self.process.wait()
        self.report = json.loads(self.path.read_text())
        if not self.report["success"]:
            raise RuntimeError(f"the client load failed: messages={self.report['messages']}")

    def summarize_window(self, start_time: float, end_time: float) -> JsonObject:
        """Returns the latencies of the requests that ended between two Unix times."""
        window = self.cluster.run_json(
            "bench", "merge", self.path, f"--from={start_time:.3f}", f"--to={end_time:.3f}"
        )
        summary = {key: window[key] for key in ("operations_per_second", "longest_stall_ms")}
        for operation in OPERATIONS:
            for key in ("p50_ms", "p99_ms", "p999_ms", "max_ms"):
                summary[f"{operation[:-1]}_{key}"] = window[operation][key]
        return summary


class Recording:
    """Samples the cluster's counters while a Load runs."""

    def __init__(self, load: Load) -> None:
        self.load = load
        self.start_time = time.time()
        self.samples: list[JsonObject] = []
        self.events: dict[str, float] = {}
        self.is_stopped = threading.Event()

    def mark_event(self, name: str) -> float:
        self.events[name] = time.time()
        return self.events[name]

    def collect_samples(self) -> None:
        while not self.is_stopped.wait(SAMPLE_INTERVAL):
            disks = self.load.cluster.list_disks().values()
            sample = {
                "time": time.time(),
                "copied_bytes": BLOCK_SIZE * sum(disk["copied_block_count"] for disk in disks),
            }
            status = self.load.cluster.get_status()
            self.samples.append(sample | {key: status[key] for key in STATUS_FIELDS})

    def select_samples(self, start_time: float, end_time: float) -> list[JsonObject]:
        return [sample for sample in self.samples if start_time <= sample["time"] <= end_time]

    def find_nearest_sample(self, unix_time: float) -> JsonObject:
        return min(self.samples, key=lambda sample: abs(float(sample["time"]) - unix_time))

    def compute_copy_rate(self, start_time: float, end_time: float) -> float:
        """Returns the MB/s that all disks together received, between two Unix times."""
        first, last = self.find_nearest_sample(start_time), self.find_nearest_sample(end_time)
        duration: float = max(last["time"] - first["time"], SAMPLE_INTERVAL)
        return float(last["copied_bytes"] - first["copied_bytes"]) / duration / 1e6

    def build_series(self) -> JsonObject:
        """Returns the time series, in seconds since the start of the recording."""
        latencies = [
            {"time": interval["start_time"] - self.start_time}
            | {f"{name[:-1]}_p99_ms": interval[name]["p99_ms"] for name in OPERATIONS}
            for interval in self.load.report["intervals"]
        ]
        samples = [
            sample | {
                "time": sample["time"] - self.start_time,
                "copy_mb_per_second": self.compute_copy_rate(previous["time"], sample["time"]),
            }
            for previous, sample in zip(self.samples, self.samples[1:])
        ]
        events = {name: value - self.start_time for name, value in self.events.items()}
        return {"latencies": latencies, "samples": samples, "events": events}


@contextlib.contextmanager
def run_load(volumes: VolumeSet, **flags: object) -> Iterator[Load]:
    load = Load(volumes, **flags)
    try:
        yield load
    finally:
        load.stop()


@contextlib.contextmanager
def record_load(volumes: VolumeSet, **flags: object) -> Iterator[Recording]:
    with run_load(volumes, **flags) as load:
        recording = Recording(load)
        sampler = threading.Thread(target=recording.collect_samples)
        sampler.start()
        try:
            yield recording
            time.sleep(2 * SAMPLE_INTERVAL)
        finally:
            recording.is_stopped.set()
            sampler.join()
