"""Inspection and signalling of processes by pid."""

import contextlib
import os
import select
import signal
from pathlib import Path


def list_process_tree(pid: int) -> list[int]:
    """Returns `pid` and its descendants."""
    pids = [pid]
    for name in filter(str.isdigit, os.listdir("/proc")):
        with contextlib.suppress(OSError):
            if f"\nPPid:\t{pid}\n" in Path("/proc", name, "status").read_text():
                pids += list_process_tree(int(name))
    return pids


def has_running_thread(pid: int) -> bool:
    """Returns whether a thread of `pid` has neither stopped nor exited."""
    for directory in Path(f"/proc/{pid}/task").iterdir():
        with contextlib.suppress(OSError):
            if (directory / "status").read_text().partition("\nState:\t")[2][:1] not in "TZX":
                return True
    return False


class ProcessHandle:
    """A pidfd, which cannot refer to a later process that reuses the pid."""

    def __init__(self, pid: int) -> None:
        self.pid = pid
        self._descriptor = os.pidfd_open(pid)

    def send_signal(self, signal_number: int) -> None:
        with contextlib.suppress(ProcessLookupError):
            signal.pidfd_send_signal(self._descriptor, signal_number)

    def wait_for_exit(self, timeout: float) -> bool:
        """Returns whether the process exited within `timeout` seconds."""
        poller = select.poll()
        poller.register(self._descriptor, select.POLLIN)
        return bool(poller.poll(timeout * 1000))

    def close(self) -> None:
        os.close(self._descriptor)
