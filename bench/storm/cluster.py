"""A local cluster that is driven through the command line."""

import contextlib
import json
import signal
import subprocess
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

MIB = 1 << 20
GIB = 1 << 30
BLOCK_SIZE = 64 << 10
POLL_INTERVAL = 0.05

JsonObject = dict[str, Any]


def wait_until(condition: Callable[[], object], description: str, timeout: float = 300) -> float:
    """Returns the Unix time at which `condition` was first seen to hold."""
    deadline = time.monotonic() + timeout
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"{description} did not happen within timeout={timeout}s")
        time.sleep(POLL_INTERVAL)
    return time.time()


def format_flags(**flags: object) -> list[str]:
    """Turns `disk_size="1GiB"` into `--disk-size=1GiB`, and `quiet=True` into `--quiet`."""
    return [
        f"--{name.replace('_', '-')}" + ("" if value is True else f"={value}")
        for name, value in flags.items()
    ]


class Cluster:
    """The cluster in `directory`/cluster. The files of its loads are in `directory`."""

    def __init__(self, binary: Path, directory: Path) -> None:
        self.binary = binary
        self.directory = directory

    def make_command(self, *arguments: object, **flags: object) -> list[str]:
        options = format_flags(cluster=self.directory / "cluster", **flags)
        return [str(self.binary), *map(str, arguments), *options]

    def run(self, *arguments: object, **flags: object) -> str:
        command = self.make_command(*arguments, **flags)
        result = subprocess.run(command, capture_output=True, text=True)
        if result.returncode != 0:
            raise RuntimeError(
                f"{command} exited with status={result.returncode}: {result.stderr[-1000:]}"
            )
        return result.stdout

    def run_json(self, *arguments: object, **flags: object) -> Any:
        return json.loads(self.run(*arguments, json=True, **flags))

    def get_status(self) -> JsonObject:
        return dict(self.run_json("status"))

    def list_processes(self) -> dict[str, JsonObject]:
        return {process["name"]: process for process in self.run_json("cluster", "ps")}

    def list_disks(self) -> dict[str, JsonObject]:
        return {disk["id"]: disk for disk in self.run_json("disk", "list")}

    def wait_until_healthy(self) -> float:
        def is_healthy() -> bool:
            status = self.get_status()
            figures = status["min_copies"], status["extents_degraded"], status["moves_active"]
            return figures == (3, 0, 0)

        return wait_until(is_healthy, "min_copies=3, extents_degraded=0 and moves_active=0")

    @contextlib.contextmanager
    def start_processes(self, **flags: object) -> Iterator[None]:
        """`flags` are those of `evac cluster up`."""
        try:
            self.run_json("cluster", "up", **flags)
            self.wait_until_healthy()
            yield
        finally:
            subprocess.run(self.make_command("cluster", "down"), capture_output=True)

    @contextlib.contextmanager
    def start_load(self, **flags: object) -> Iterator[subprocess.Popen[str]]:
        """Runs `evac bench` until the exit, and raises an error if a request failed."""
        command = self.make_command("bench", duration="24h", quiet=True, **flags)
        process = subprocess.Popen(
            command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True
        )
        try:
            yield process
        finally:
            process.send_signal(signal.SIGCONT)
            process.send_signal(signal.SIGINT)
            errors = process.communicate()[1]
        if process.returncode != 0:
            raise RuntimeError(f"{command} exited with status={process.returncode}: {errors}")
