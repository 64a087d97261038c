"""A benchmark's cluster in its own network namespace, whose machines can be cut off or lose power.

Needs root and nft.
"""

import contextlib
import ctypes
import os
import shutil
import signal
import subprocess
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness.bench_cluster import BenchCluster
from harness.polling import DEFAULT_TIMEOUT
from harness.process_table import ProcessHandle

CLONE_NEWNET = 0x40000000
FIRST_GROUP_ID = 42000


def enter_network_namespace() -> None:
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNET) != 0:
        raise OSError(ctypes.get_errno(), "cannot create a network namespace; run as root")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def run_nft(script: str) -> None:
    subprocess.run(["nft", "-f", "-"], input=script + "\n", text=True, check=True)


class IsolatedCluster(BenchCluster):
    """Each process has its own runtime directory, and a group id that marks its connections."""

    def __init__(self, binary: Path, directory: Path, thread_count: int) -> None:
        super().__init__(binary, directory)
        self._port_counts = {"storage": thread_count, "etcd": 2}
        self._group_ids: dict[str, int] = {}
        self._ports: dict[str, range] = {}

    @contextlib.contextmanager
    def start_isolated(self) -> Iterator[None]:
        """Starts the existing, stopped cluster in a new network namespace."""
        enter_network_namespace()
        for index, process in enumerate(self.list_processes()):
            port = int(process["address"].rpartition(":")[2])
            self._group_ids[process["name"]] = FIRST_GROUP_ID + index
            self._ports[process["name"]] = range(
                port, port + self._port_counts.get(process["role"], 1))
        marks = "".join(f"meta skgid {group} ct mark set {group};"
                        for group in self._group_ids.values())
        # A drop at the output hook would report an error to the sender.
        run_nft("table inet faults { chain marks { type filter hook output priority 0; "
                f"tcp flags != syn / syn,ack accept; {marks} }}; "
                "chain cuts { type filter hook input priority 0; }; }")
        try:
            self.start_named_processes(list(self._group_ids))
            self.wait_until_replicated()
            yield
        finally:
            self.reconnect_processes()
            subprocess.run(self.make_command("cluster", "down"), capture_output=True)

    def start_named_processes(self, names: list[str]) -> None:
        def start_process(name: str) -> None:
            directory = self._get_runtime_directory(name)
            directory.mkdir(exist_ok=True)
            subprocess.run(
                self.make_command("cluster", "start", name), check=True, capture_output=True,
                group=self._group_ids[name], env=os.environ | {"RUNTIME_DIRECTORY": str(directory)},
            )

        with ThreadPoolExecutor(len(names)) as executor:
            list(executor.map(start_process, names))

    def signal_processes(self, names: list[str], signal_number: signal.Signals) -> None:
        """Waits for their exit after SIGKILL or SIGTERM."""
        processes = self.get_processes_by_name()
        handles = [ProcessHandle(processes[name]["pid"]) for name in names]
        for handle in handles:
            handle.send_signal(signal_number)
        is_ending = signal_number in (signal.SIGKILL, signal.SIGTERM)
        for handle in handles:
            if is_ending and not handle.wait_for_exit(DEFAULT_TIMEOUT):
                raise RuntimeError(f"pid={handle.pid} did not exit after {signal_number.name}")
            handle.close()

    def cut_off_processes(self, names: list[str]) -> None:
        """Drops all packets from and to them."""
        ports = ",".join(str(port) for name in names for port in self._ports[name])
        marks = ",".join(str(self._group_ids[name]) for name in names)
        matches = f"ct mark {{{marks}}}", f"tcp dport {{{ports}}}", f"tcp sport {{{ports}}}"
        run_nft("\n".join(f"add rule inet faults cuts {match} drop" for match in matches))

    def reconnect_processes(self) -> None:
        run_nft("flush chain inet faults cuts")

    def cut_power(self, names: list[str]) -> None:
        """They end without closing their connections, and lose their runtime directories."""
        self.cut_off_processes(names)
        self.signal_processes(names, signal.SIGKILL)
        for name in names:
            shutil.rmtree(self._get_runtime_directory(name))

    def _get_runtime_directory(self, name: str) -> Path:
        return self.directory / f"run-{name}"
