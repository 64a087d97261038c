"""A shell in an emulated machine, for tests that need the kernel's NBD driver."""

import contextlib
import subprocess
import threading
from collections.abc import Iterator
from pathlib import Path

from harness.programs import REPOSITORY_ROOT

GUEST_TIMEOUT = 900


class Guest:
    def __init__(self, process: subprocess.Popen) -> None:
        self._process = process
        self._read_until("guest is ready")

    def _read_until(self, marker: str) -> tuple[str, str]:
        """Returns the output before `marker`, and the rest of its line."""
        output = ""
        for line in self._process.stdout:
            before, found, after = line.partition(marker)
            output += before
            if found:
                return output.strip(), after
        raise AssertionError(f"the guest ended before {marker=}: {output}")

    def run(self, command: str, expected_status: int = 0) -> str:
        self._process.stdin.write(f"{{ {command}\n}} </dev/null; echo exit_status=$?\n")
        self._process.stdin.flush()
        output, status = self._read_until("exit_status=")
        assert int(status) == expected_status, f"{command=}: {output}"
        return output


@contextlib.contextmanager
def boot_guest(directory: Path) -> Iterator[Guest]:
    with subprocess.Popen([REPOSITORY_ROOT / "tools/boot_guest.sh", directory], text=True,
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        watchdog = threading.Timer(GUEST_TIMEOUT, process.kill)
        watchdog.start()
        try:
            yield Guest(process)
        finally:
            watchdog.cancel()
            process.kill()
