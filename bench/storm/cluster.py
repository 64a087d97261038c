"""A local cluster that is driven through the command line."""

import contextlib
import json
import re
import shutil
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

MIB = 1 << 20
BLOCK_SIZE = 64 << 10
POLL_INTERVAL = 0.05
DRAIN_TIMEOUT = 180

JsonObject = dict[str, Any]


@dataclass(frozen=True)
class Options:
    """The command-line options that scenarios read."""

    binary: Path
    memory_directory: Path
    device_directory: Path
    memory_bytes: int
    disk_count: int
    extent_size: str
    base_port: int
    baseline_seconds: float
    latency_ratio: float | None


def wait_until(condition: Callable[[], object], description: str, timeout: float = 300) -> float:
    """Returns the Unix time at which `condition` was first seen to hold."""
    deadline = time.monotonic() + timeout
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"{description} did not happen within timeout={timeout}s")
        time.sleep(POLL_INTERVAL)
    return time.time()


def format_flags(**flags: object) -> list[str]:
    """Turns `disk_size="1GiB"` into `--disk-size=1GiB`."""
    return [f"--{name.replace('_', '-')}={value}" for name, value in flags.items()]


class Cluster:
    def __init__(self, binary: Path, directory: Path) -> None:
        self.binary = binary
        self.directory = directory

    def make_command(self, *arguments: object) -> list[str]:
        cluster_path = self.directory / "cluster"
        return [str(self.binary), *map(str, arguments), f"--cluster={cluster_path}"]

    def run(self, *arguments: object) -> str:
        result = subprocess.run(self.make_command(*arguments), capture_output=True, text=True)
        if result.returncode != 0:
            raise RuntimeError(
                f"evac {arguments} exited with status={result.returncode}: "
                f"{result.stderr[-1000:]} {result.stdout[:1000]}"
            )
        return result.stdout

    def run_json(self, *arguments: object) -> Any:
        return json.loads(self.run(*arguments, "--json"))

    def get_status(self) -> JsonObject:
        return dict(self.run_json("status"))

    def list_disks(self) -> dict[str, JsonObject]:
        return {disk["id"]: disk for disk in self.run_json("disk", "list")}

    def list_processes(self) -> dict[str, JsonObject]:
        return {process["name"]: process for process in self.run_json("cluster", "ps")}

    def wait_until_healthy(self) -> float:
        def is_healthy() -> bool:
            status = self.get_status()
            return (status["health"], status["moves_active"]) == ("ok", 0)

        return wait_until(is_healthy, "health=ok and moves_active=0")

    def wait_until_drained(self, disk_ids: list[str]) -> float:
        def is_drained() -> bool:
            disks = self.list_disks()
            return all(disks[disk_id]["extent_count"] == 0 for disk_id in disk_ids)

        return wait_until(is_drained, f"the drain of disk_ids={disk_ids}", DRAIN_TIMEOUT)

    @contextlib.contextmanager
    def override_grace_period(self, duration: str) -> Iterator[None]:
        grace_seconds = self.run_json("settings")["grace_period_seconds"]
        self.run("settings", "set", f"--grace-period={duration}")
        yield
        self.run("settings", "set", f"--grace-period={grace_seconds:.0f}s")

    def set_disk_model(self, model: str) -> None:
        """Restarts the cluster. The data and its layout on the disks remain."""
        # A large `hdd` disk starts more slowly than a local cluster's grace period allows.
        with self.override_grace_period("1h"):
            self.run("cluster", "down")
            for path in self.directory.glob("cluster/storage-*/config.toml"):
                text = path.read_text()
                path.write_text(re.sub(r'(simulated_disk_model = )"\w+"', rf'\1"{model}"', text))
            self.run("cluster", "up")
            self.wait_until_healthy()


@contextlib.contextmanager
def open_cluster(options: Options, parent_directory: Path, **flags: object) -> Iterator[Cluster]:
    """Starts a cluster with the `flags` of `evac cluster up`, and deletes it on exit."""
    directory = Path(tempfile.mkdtemp(prefix="evac-storm-", dir=parent_directory))
    cluster = Cluster(options.binary, directory)
    flags = {"base_port": options.base_port, "extent_size": options.extent_size} | flags
    try:
        # The first write to a page of a file costs far more than later ones.
        cluster.run("cluster", "up", "--prewrite", *format_flags(gateways=1, **flags))
        # The scenarios fill disks unevenly on purpose.
        cluster.run("settings", "set", "--rebalancing=off")
        if options.latency_ratio is not None:
            cluster.run("settings", "set", f"--latency-ratio={options.latency_ratio}")
        yield cluster
    finally:
        subprocess.run(cluster.make_command("cluster", "down"), capture_output=True)
        shutil.rmtree(directory)
