"""Inspection and signalling of processes by pid."""

import contextlib
import os
import select
import signal
from pathlib import Path


def list_process_tree(pid: int) -> list[int]:
    """Returns `pid` and its descendants."""
    pids = [pid]
    for status_path in Path("/proc").glob("[0-9]*/status"):
        with contextlib.suppress(OSError):
            if f"\nPPid:\t{pid}\n" in status_path.read_text():
                pids += list_process_tree(int(status_path.parent.name))
    return pids


def has_running_thread(pid: int) -> bool:
    """Returns whether a thread of `pid` has neither stopped nor exited."""
    for status_path in Path(f"/proc/{pid}/task").glob("*/status"):
        with contextlib.suppress(OSError):
            if status_path.read_text().partition("\nState:\t")[2][:1] not in "TZX":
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
