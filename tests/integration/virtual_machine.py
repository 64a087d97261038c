"""qemu-system with one virtio disk, controlled through QMP. It needs no kernel."""

import contextlib
import json
import re
import socket
import subprocess
import tempfile
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any

from harness.cluster import BLOCK_SIZE
from harness.local_cluster import LocalCluster
from harness.polling import DEFAULT_TIMEOUT, wait_until
from harness.programs import run_program

COUNTER_OFFSET = 128 * 512


def print_drive_options(cluster: LocalCluster, volume: str, /, **flags: object) -> list[str]:
    document = cluster.run_json("volume", "uri", volume, program="qemu-system", **flags)
    return list(document["arguments"])


def get_export_name(options: Sequence[str]) -> str:
    return str(re.findall(r"[\w-]+@[0-9a-f]{32}[0-9.]*", options[-1])[0])


def install_counter_guest(cluster: LocalCluster, volume: str) -> None:
    """Makes `volume` boot counter_guest.s, and leaves it without an owner."""
    with tempfile.TemporaryDirectory() as directory:
        object_path, sector_path = Path(directory, "guest.o"), Path(directory, "sector")
        run_program("as", "--32", Path(__file__).with_name("counter_guest.s"), "-o", object_path)
        run_program("objcopy", "-O", "binary", "-j", ".text", object_path, sector_path)
        handle = cluster.connect(volume)
        handle.pwrite(sector_path.read_bytes(), 0)
        handle.shutdown()


class VirtualMachine:
    def __init__(self, directory: Path, process: subprocess.Popen[bytes]) -> None:
        self.directory = directory
        self.process = process
        self.connection = socket.socket(socket.AF_UNIX)
        self.connection.settimeout(DEFAULT_TIMEOUT)
        self._messages = map(json.loads, self.connection.makefile())

    def connect_monitor(self) -> None:
        """Returns once qemu has opened its disk."""
        def try_connect() -> bool:
            assert self.process.poll() is None, f"qemu has exited: {self._read_output()}"
            return self.connection.connect_ex(str(self.directory / "qmp")) == 0

        wait_until(try_connect, "qemu's monitor")
        self.call_monitor("qmp_capabilities")

    def call_monitor(self, command: str, **arguments: object) -> Any:
        self.connection.sendall(json.dumps({"execute": command, "arguments": arguments}).encode())
        reply = next((message for message in self._messages if {"return", "error"} & set(message)),
                     {})
        assert "return" in reply, f"{command=} {reply=}: {self._read_output()}"
        return reply["return"]

    def _read_output(self) -> str:
        return (self.directory / "output").read_text()

    def _run_disk_command(self, command: str) -> str:
        offset = len(self._read_output())
        reply = self.call_monitor("human-monitor-command",
                                  **{"command-line": f'qemu-io virtio0 "{command}"'})
        return str(reply) + self._read_output()[offset:]

    def try_write_block(self, value: bytes, index: int = 0) -> str:
        """Fills a block with the byte `value`, and returns qemu's message."""
        return self._run_disk_command(f"write -P {value[0]} {index * BLOCK_SIZE} {BLOCK_SIZE}")

    def try_flush(self) -> str:
        return self._run_disk_command("flush")

    def write_block(self, value: bytes, index: int = 0) -> None:
        assert f"wrote {BLOCK_SIZE}/" in (message := self.try_write_block(value, index)), message

    def assert_write_refused(self, index: int = 0) -> None:
        assert "Operation not permitted" in (message := self.try_write_block(b"X", index)), message

    def assert_block(self, value: bytes, index: int = 0) -> None:
        message = self._run_disk_command(f"read -P {value[0]} {index * BLOCK_SIZE} {BLOCK_SIZE}")
        assert f"read {BLOCK_SIZE}/" in message and "failed" not in message, message

    def read_guest_results(self) -> str:
        """Returns the characters that counter_guest.s has printed."""
        return (self.directory / "serial").read_text()

    def wait_for_guest_writes(self) -> None:
        """Waits for five more iterations of the guest, and asserts that none has ever failed."""
        expected_count = len(self.read_guest_results()) + 5
        wait_until(lambda: len(self.read_guest_results()) >= expected_count,
                   f"{expected_count} iterations of the guest")
        assert set(results := self.read_guest_results()) == {"."}, results

    def start_migration(self, destination: "VirtualMachine") -> None:
        uri = f"unix:{destination.directory}/migration"
        destination.call_monitor("migrate-incoming", uri=uri)
        self.call_monitor("migrate", uri=uri)

    def wait_for_migration_status(self, status: str) -> None:
        wait_until(lambda: self.call_monitor("query-migrate").get("status") == status,
                   f"the migration's {status=}")

    def migrate_to(self, destination: "VirtualMachine") -> None:
        self.start_migration(destination)
        for machine in self, destination:
            machine.wait_for_migration_status("completed")

    def shut_down(self) -> None:
        """Closes the disk cleanly."""
        self.process.terminate()
        assert self.process.wait(DEFAULT_TIMEOUT) == 0, self._read_output()

    def kill_process(self) -> None:
        self.process.kill()
        self.process.wait()


@contextlib.contextmanager
def run_virtual_machine(*arguments: str) -> Iterator[VirtualMachine]:
    # The path of a test's directory is too long for a socket.
    with tempfile.TemporaryDirectory() as directory, open(f"{directory}/output", "w") as output:
        process = subprocess.Popen(
            ["qemu-system-x86_64", "-accel", "tcg", "-m", "16", "-nodefaults", "-display", "none",
             "-serial", f"file:{directory}/serial",
             "-qmp", f"unix:{directory}/qmp,server=on,wait=off", *arguments],
            stdin=subprocess.DEVNULL, stdout=output, stderr=output)
        machine = VirtualMachine(Path(directory), process)
        try:
            machine.connect_monitor()
            yield machine
        finally:
            machine.kill_process()
            machine.connection.close()
