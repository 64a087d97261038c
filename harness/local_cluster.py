"""The local cluster of a test, controlled only through the command line, NBD and signals."""

import contextlib
import re
import signal
import subprocess
from pathlib import Path
from typing import Any

import nbd

from harness.cluster import KIB, Cluster
from harness.polling import DEFAULT_TIMEOUT, wait_until
from harness.process_table import ProcessHandle, has_running_thread, list_process_tree
from harness.programs import format_flags, run_program

DEFAULT_OPTIONS: dict[str, object] = {
    "servers": 6,
    "disks_per_server": 2,
    "racks": 6,
    "disk_size": "64MiB",
    "disk_model": "none",
    "extent_size": "1MiB",
    "gateways": 2,
}
SANITIZER_REPORT = re.compile(r"(ERROR|WARNING|SUMMARY): \w+Sanitizer|:\d+:\d+: runtime error: ")
LOG_TAIL_LINE_COUNT = 30


class LocalCluster(Cluster):
    """Tracks which processes a test stopped, so that any other exit is a failure."""

    def __init__(self, directory: Path, base_port: int) -> None:
        super().__init__(directory)
        self.directory = directory
        self.base_port = base_port
        self.stopped_names: set[str] = set()
        self._handles: dict[int, ProcessHandle] = {}
        self._problems: set[str] = set()

    def run_etcdctl(
        self, address: str, *arguments: object, identity: str = "controller-0/etcd"
    ) -> subprocess.CompletedProcess[str]:
        """Runs etcdctl with the credentials of `identity`; does not check the exit status."""
        certificates = self.directory / "certificates"
        return run_program(
            "etcdctl", f"--endpoints=https://{address}",
            f"--cacert={certificates}/etcd-0/ca-cert.pem",
            f"--cert={certificates / identity}/client-cert.pem",
            f"--key={certificates / identity}/client-key.pem",
            *arguments, expected_status=None, environment={"ETCDCTL_API": "3"},
        )

    # Volumes

    def create_volume(self, name: str, size: int | str, shared: bool = False) -> str:
        """Returns the URI of the new volume on gateway 0."""
        size_text = f"{size // KIB}KiB" if isinstance(size, int) else size
        self.run("volume", "create", name, "--size", size_text, *(["--shared"] if shared else []))
        return self.get_uri(name)

    def connect(self, volume: str, gateway: int = 0) -> Any:
        """Returns a connected libnbd handle."""
        handle = nbd.NBD()
        handle.set_uri_allow_local_file(True)
        handle.connect_uri(self.get_uri(volume, gateway))
        return handle

    # Processes

    def start_all(self, **options: object) -> None:
        """Runs `cluster up`; the option `disk_size` becomes the flag `--disk-size`."""
        if self._handles and self.directory.exists():
            self._inspect_processes()
        self.run("cluster", "up", "--cluster", self.directory, *format_flags(**options))
        self.stopped_names.clear()
        self._inspect_processes()

    def stop_all(self) -> None:
        """Runs `cluster down`."""
        self._inspect_processes()
        self.stopped_names.update(self.list_process_names())
        self.run("cluster", "down", "--cluster", self.directory)

    def start_process(self, name: str) -> None:
        self.run("cluster", "start", name)
        self.stopped_names.discard(name)
        self._inspect_processes()

    def kill_processes(self, *names: str, signal_number: int = signal.SIGKILL) -> None:
        """Signals all of `names` at once, then waits until they have exited."""
        handles = [self._open_handle(pid) for pid in self._get_pids(names)]
        self.stopped_names.update(names)
        for handle in handles:
            handle.send_signal(signal_number)
        for handle in handles:
            assert handle.wait_for_exit(DEFAULT_TIMEOUT), f"pid={handle.pid} did not exit"

    def pause_processes(self, *names: str) -> None:
        """Returns once every thread has stopped; under load, some run on after SIGSTOP."""
        pids = self._signal_process_trees(names, signal.SIGSTOP)
        wait_until(lambda: not any(map(has_running_thread, pids)), f"the stop of pids={pids}")

    def resume_processes(self, *names: str) -> None:
        self._signal_process_trees(names, signal.SIGCONT)

    def _signal_process_trees(self, names: tuple[str, ...], signal_number: int) -> list[int]:
        pids = [pid for root_pid in self._get_pids(names) for pid in list_process_tree(root_pid)]
        for pid in pids:
            self._open_handle(pid).send_signal(signal_number)
        return pids

    def _get_pids(self, names: tuple[str, ...]) -> list[int]:
        pids = {process["name"]: process["pid"] for process in self.list_processes()}
        for name in names:
            assert pids[name] is not None, f"process {name} is not running"
        return [pids[name] for name in names]

    def _open_handle(self, pid: int) -> ProcessHandle:
        if pid in self._handles and self._handles[pid].wait_for_exit(0):
            self._handles.pop(pid).close()
        if pid not in self._handles:
            self._handles[pid] = ProcessHandle(pid)
        return self._handles[pid]

    def _inspect_processes(self) -> None:
        """Opens a handle for each running process and records unexpected exits."""
        # Another thread can start a process after the listing.
        stopped_names = set(self.stopped_names)
        for process in self.list_processes():
            if process["pid"] is not None:
                with contextlib.suppress(ProcessLookupError):
                    self._open_handle(process["pid"])
            elif process["name"] not in stopped_names | self.stopped_names:
                self._problems.add(f"process {process['name']} exited unexpectedly")

    # Teardown

    def abort(self) -> None:
        """Fails the test and kills every process, which ends blocked libnbd calls."""
        self._problems.add("the cluster was killed because the test timed out")
        for handle in list(self._handles.values()):
            handle.send_signal(signal.SIGKILL)

    def tear_down(self) -> list[str]:
        """Ends every process, and returns the problems that fail the test."""
        problems = []
        for handle in self._handles.values():
            handle.send_signal(signal.SIGCONT)
        try:
            self.stop_all()
        except (AssertionError, subprocess.TimeoutExpired) as error:
            problems.append(str(error))
        for handle in self._handles.values():
            if not handle.wait_for_exit(1):
                problems.append(f"pid={handle.pid} was still running after `cluster down`")
                handle.send_signal(signal.SIGKILL)
            handle.close()
        self._handles.clear()
        problems += sorted(self._problems)
        for name, text in self.read_logs().items():
            if match := SANITIZER_REPORT.search(text):
                problems.append(f"sanitizer report in {name}:\n{text[match.start():][:8000]}")
        return problems

    def read_logs(self) -> dict[str, str]:
        return {
            str(path.relative_to(self.directory)): path.read_text(errors="replace")
            for path in sorted(self.directory.rglob("*.log"))
        }

    def format_log_tails(self) -> str:
        return "\n".join(
            "\n".join([f"==> {name} <==", *text.splitlines()[-LOG_TAIL_LINE_COUNT:]])
            for name, text in self.read_logs().items()
        )
