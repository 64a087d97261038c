"""The local cluster of a benchmark."""

import contextlib
import signal
import subprocess
from collections.abc import Iterator
from pathlib import Path

from harness.cluster import Cluster
from harness.polling import wait_until

# In seconds, for a state that takes a repair or a drain to reach.
WAIT_TIMEOUT = 300


class BenchCluster(Cluster):
    """The cluster in `directory`/cluster. The files of its loads are in `directory`."""

    command_timeout = None

    def __init__(self, binary: Path, directory: Path) -> None:
        super().__init__(directory / "cluster", binary)
        self.directory = directory

    def wait_until_replicated(self) -> None:
        def is_replicated() -> bool:
            status = self.get_status()
            figures = status["min_copies"], status["extents_degraded"], status["moves_active"]
            return figures == (3, 0, 0)

        description = "min_copies=3, extents_degraded=0 and moves_active=0"
        wait_until(is_replicated, description, WAIT_TIMEOUT, interval=0.05)

    @contextlib.contextmanager
    def start_processes(self, **flags: object) -> Iterator[None]:
        """`flags` are those of `evac cluster up`."""
        try:
            self.run_json("cluster", "up", **flags)
            self.wait_until_replicated()
            yield
        finally:
            subprocess.run(self.make_command("cluster", "down"), capture_output=True)

    @contextlib.contextmanager
    def start_load(self, *arguments: object, **flags: object) -> Iterator[subprocess.Popen[str]]:
        """Runs `evac bench` until the exit, and raises an error if a request failed."""
        command = self.make_command("bench", *arguments, duration="24h", quiet=True, **flags)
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
