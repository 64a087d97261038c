"""A shell in an emulated machine, for tests that need the kernel's NBD driver."""

import contextlib
import os
import signal
import subprocess
import threading
from collections.abc import Iterator
from pathlib import Path

from harness.polling import wait_until
from harness.programs import EVAC_BINARY, REPOSITORY_ROOT

GUEST_TIMEOUT = 900
SHELL_UNIT = """[Unit]
DefaultDependencies=no
[Service]
Environment=PS1= PS2=
ExecStart=/bin/sh -c 'stty -echo -icanon; echo guest is ready; exec bash --norc --noediting'
StandardInput=tty
TTYPath=/dev/ttyS0
"""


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

    def _send_line(self, line: str) -> None:
        self._process.stdin.write(line + "\n")
        self._process.stdin.flush()

    def write_file(self, path: str, text: str) -> None:
        self.run(f"mkdir -p {Path(path).parent} && cat >{path} <<'END'\n{text}\nEND")

    def start_systemd(self) -> None:
        """Makes systemd process 1. It boots with the units in /etc/systemd/system of the guest."""
        self.write_file("/etc/systemd/system/shell.service", SHELL_UNIT)
        # A getty would take the terminal, and tmpfiles would hide the test's files in /tmp.
        self.run("systemctl add-wants -q multi-user.target shell.service && rm -f /.dockerenv && "
                 "systemctl mask -q getty.target systemd-tmpfiles-setup.service timers.target")
        self._send_line("exec /lib/systemd/systemd --unit multi-user.target --show-status=no")
        self._read_until("guest is ready")

    @contextlib.contextmanager
    def pause(self) -> Iterator[None]:
        self._process.send_signal(signal.SIGSTOP)
        try:
            yield
        finally:
            self._process.send_signal(signal.SIGCONT)

    def get_unit_property(self, unit: str, name: str) -> str:
        return self.run(f"systemctl show --value -p {name} {unit} | cat")

    def wait_for_unit_state(self, unit: str, state: str) -> None:
        wait_until(lambda: self.get_unit_property(unit, "SubState") == state,
                   f"{unit=} in {state=}", GUEST_TIMEOUT, interval=1)

    def wait_for_unit_restart(self, unit: str) -> None:
        """A slow guest could miss the state between two attempts, so this reads their count."""
        count = int(self.get_unit_property(unit, "NRestarts"))
        wait_until(lambda: int(self.get_unit_property(unit, "NRestarts")) > count,
                   f"a restart of {unit=}", GUEST_TIMEOUT, interval=1)

    def power_off(self) -> None:
        """Shuts systemd down, and waits until the machine has stopped."""
        self._send_line("systemctl poweroff")
        self._read_until("Power down")

    def run(self, command: str, expected_status: int = 0) -> str:
        # systemd can turn the terminal's echo on, which the quotes keep from matching a marker.
        self._send_line(f"{{ echo output_'start'; {command}\n}} </dev/null; echo exit_'status'=$?")
        self._read_until("output_start")
        output, status = self._read_until("exit_status=")
        assert int(status) == expected_status, f"{command=}: {output}"
        return output


@contextlib.contextmanager
def boot_guest(directory: Path, *qemu_arguments: str, kernel: str = "") -> Iterator[Guest]:
    """EVAC_GUEST_KERNEL overrides `kernel`; see tools/boot_guest.sh."""
    directory.mkdir()
    command = [str(REPOSITORY_ROOT / "tools/boot_guest.sh"), str(directory), *qemu_arguments]
    with subprocess.Popen(command, text=True, errors="replace",
                          env={"EVAC_GUEST_KERNEL": kernel, **os.environ},
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        watchdog = threading.Timer(GUEST_TIMEOUT, process.kill)
        watchdog.start()
        try:
            guest = Guest(process)
            # No service of this machine may start in the guest.
            guest.run("mount -t tmpfs tmpfs /etc/systemd/system && "
                      f"cp {EVAC_BINARY} /usr/bin/evac")
            yield guest
        finally:
            watchdog.cancel()
            process.kill()
