"""A temporary cluster, a guest with the kernel's NBD driver, and the exit status of a script."""

import contextlib
import json
import os
import queue
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from pathlib import Path

from harness.port_ranges import claim_port_range

EVAC_BINARY = Path(os.environ.get("EVAC_BINARY", "build/bin/evac")).resolve()
IS_CONTROL = "--control" in sys.argv
BLOCK_SIZE = 64 << 10
MIB = 1 << 20


def get_option(name, default):
    """Returns VALUE of the argument `--name=VALUE`."""
    values = [text.split("=", 1)[1] for text in sys.argv if text.startswith(f"--{name}=")]
    return values[-1] if values else default


def wait_until(condition, timeout):
    """Returns the first true result of `condition`, or its last result after `timeout` seconds."""
    deadline = time.monotonic() + timeout
    while not (result := condition()) and time.monotonic() < deadline:
        time.sleep(0.5)
    return result


class Cluster:
    def __init__(self, directory):
        self.directory = directory

    def run(self, *arguments, check=True):
        result = subprocess.run(
            [EVAC_BINARY, *map(str, arguments), "--cluster", self.directory],
            capture_output=True,
            text=True,
            timeout=120,
            stdin=subprocess.DEVNULL,
        )
        if check and result.returncode != 0:
            raise RuntimeError(f"{arguments=} exited with {result.returncode}: {result.stderr}")
        return result

    def run_json(self, *arguments):
        return json.loads(self.run(*arguments, "--json").stdout)

    def get_uri(self, volume, gateway=0):
        return self.run("volume", "uri", volume, "--gateway", gateway).stdout.strip()

    def get_pids(self, role=None):
        return {
            row["name"]: row["pid"]
            for row in self.run_json("cluster", "ps")
            if role in (None, row["role"])
        }

    def signal_processes(self, signal_number, *names):
        pids = self.get_pids()
        for name in names:
            os.kill(pids[name], signal_number)

    def kill_processes(self, *names):
        self.signal_processes(signal.SIGKILL, *names)
        wait_until(lambda: not any(self.get_pids()[name] for name in names), 10)

    def restart_process(self, name):
        self.kill_processes(name)
        self.run("cluster", "start", name)

    def connect(self, volume, gateway=0, source_address=None):
        """Returns a libnbd handle. Without TLS, `source_address` is the name of the owner."""
        import socket
        import urllib.parse

        import nbd

        handle = nbd.NBD()
        handle.add_meta_context("base:allocation")
        handle.set_uri_allow_local_file(True)
        uri = self.get_uri(volume, gateway)
        if source_address is None:
            handle.connect_uri(uri)
            return handle
        parts = urllib.parse.urlparse(uri)
        handle.set_export_name(volume)
        if parts.scheme == "nbds":
            handle.set_tls(nbd.TLS_REQUIRE)
            handle.set_tls_certificates(urllib.parse.parse_qs(parts.query)["tls-certificates"][0])
        handle.connect_socket(
            socket.create_connection(
                (parts.hostname, parts.port), source_address=(source_address, 0)
            ).detach()
        )
        return handle

    def write_bytes(self, volume, data, offset=0, **connect_options):
        handle = self.connect(volume, **connect_options)
        handle.pwrite(data, offset)
        handle.shutdown()

    def read_bytes(self, volume, length, offset=0, **connect_options):
        handle = self.connect(volume, **connect_options)
        data = bytes(handle.pread(length, offset))
        handle.shutdown()
        return data


@contextlib.contextmanager
def start_cluster(*arguments, servers=4, disk_size="128MiB", gateways=2):
    directory = Path(tempfile.mkdtemp(prefix="evac-nbd-"))
    cluster = Cluster(directory / "cluster")
    with claim_port_range() as base_port:
        try:
            cluster.run(
                "cluster",
                "up",
                "--servers",
                servers,
                "--disk-size",
                disk_size,
                "--gateways",
                gateways,
                "--threads",
                1,
                "--base-port",
                base_port,
                *arguments,
            )
            yield cluster
        finally:
            cluster.run("cluster", "down", check=False)
            shutil.rmtree(directory, ignore_errors=True)


class LineProcess:
    """A child process whose output is read with a timeout."""

    def __init__(self, command):
        self.process = subprocess.Popen(
            command,
            text=True,
            errors="replace",
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
        )
        self._lines = queue.Queue()
        threading.Thread(target=self._forward_lines, daemon=True).start()

    def _forward_lines(self):
        for line in self.process.stdout:
            self._lines.put(line)

    def send_line(self, line):
        self.process.stdin.write(line + "\n")
        self.process.stdin.flush()

    def read_until(self, markers, timeout):
        """Returns the lines up to and including the first that contains one of `markers`."""
        lines = []
        deadline = time.monotonic() + timeout
        while not lines or not any(marker in lines[-1] for marker in markers):
            try:
                lines.append(self._lines.get(timeout=max(deadline - time.monotonic(), 0)))
            except queue.Empty:
                raise TimeoutError(f"no {markers=} within {timeout=}: {''.join(lines)}") from None
        return lines

    def stop_process(self):
        self.process.kill()
        self.process.wait()


class Guest(LineProcess):
    def try_run(self, command, timeout=90):
        """Returns the exit status and the output of a shell command."""
        self.send_line(f"{{ echo output_'start'; {command}\n}} </dev/null; echo exit_'status'=$?")
        self.read_until(["output_start"], timeout)
        output, _, status = "".join(self.read_until(["exit_status="], timeout)).rpartition(
            "exit_status="
        )
        if "--verbose" in sys.argv:
            print(f"guest# {command}\n{output}[status={status.strip()}]", flush=True)
        return int(status), output.strip()

    def run(self, command, timeout=90):
        status, output = self.try_run(command, timeout)
        if status != 0:
            raise RuntimeError(f"{command=} exited with {status=}: {output}")
        return output

    def get_serving_pid(self, volume):
        return int(
            self.run(f"sed -n 's/.*serving device.* pid=//p' /run/evacstore/{volume}.log").split()[
                -1
            ]
        )


@contextlib.contextmanager
def boot_guest(cluster, kernel="", qemu_arguments=()):
    """`cluster` needs `--tls`, because a plaintext cluster serves only processes of its host."""
    os.environ.setdefault("EVAC_GUEST_KERNEL", kernel)
    with tempfile.TemporaryDirectory(prefix="evac-guest-") as directory:
        guest = Guest([Path("tools/boot_guest.sh").resolve(), directory, *qemu_arguments])
        try:
            guest.read_until(["guest is ready"], 120)
            guest.run(
                f"mount -t tmpfs tmpfs /etc/systemd/system && cp {EVAC_BINARY} /usr/bin/evac "
                f"&& export EVAC_CLUSTER={cluster.directory}"
            )
            yield guest
        finally:
            guest.stop_process()


def run_case(case):
    """`case` returns (is_correct, description). Exits with 0, 1, or 2 if the set-up failed."""
    try:
        is_correct, description = case()
    except Exception as error:
        traceback.print_exc()
        print(f"SETUP FAILED: {repr(error)[:300]}")
        sys.exit(2)
    print(f"{'PASS' if is_correct else 'FAIL'}: {description}")
    sys.exit(0 if is_correct else 1)
