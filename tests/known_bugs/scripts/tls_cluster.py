"""A temporary `--tls` cluster and a minimal RPC client, for the scripts in this directory.

Environment: EVAC_BINARY, EVAC_BASE_PORT (first of 500 loopback ports), EVAC_TEMPORARY_ROOT.
"""

import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback

import nbd

EVAC_BINARY = os.path.abspath(os.environ.get("EVAC_BINARY", "build/bin/evac"))
IS_CONTROL = "--control" in sys.argv
BLOCK_SIZE = 65536
MIB = 1 << 20
START_TIME = time.monotonic()


def log_message(*values):
    print(f"[{time.monotonic() - START_TIME:6.1f}s]", *values, flush=True)


def wait_until(predicate, timeout, interval=0.1):
    deadline = time.monotonic() + timeout
    while time.monotonic() < deadline:
        if predicate():
            return True
        time.sleep(interval)
    return False


def run_test(test_function):
    """`test_function` returns (is_correct, message). Exits with 0, 1, or 2 after an exception."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        is_correct, message = test_function()
    except Exception as error:
        traceback.print_exc()
        print(f"SETUP FAILED: {error!r}", flush=True)
        sys.exit(2)
    print(("PASS: " if is_correct else "FAIL: ") + message, flush=True)
    sys.exit(0 if is_correct else 1)


class Cluster:
    def __init__(self, **options):
        self.options = {
            "servers": 4,
            "disks_per_server": 1,
            "disk_size": "64MiB",
            "extent_size": "1MiB",
            **options,
        }
        self.root = tempfile.mkdtemp(dir=os.environ.get("EVAC_TEMPORARY_ROOT", "/dev/shm"))
        self.directory = os.path.join(self.root, "cluster")
        self.base_port = int(os.environ.get("EVAC_BASE_PORT", "27000"))

    def __enter__(self):
        flags = [f"--{name.replace('_', '-')}={value}" for name, value in self.options.items()]
        try:
            self.run_command("cluster", "up", "--tls", "--base-port", self.base_port, *flags)
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        self.run_command("cluster", "down", check=False)
        shutil.rmtree(self.root, ignore_errors=True)

    def make_command(self, *arguments, identity=None):
        path = self.get_credentials(identity) if identity else self.directory
        return [EVAC_BINARY, "--cluster", path, *map(str, arguments)]

    def run_command(self, *arguments, check=True, timeout=120, identity=None):
        result = subprocess.run(
            self.make_command(*arguments, identity=identity),
            text=True,
            errors="replace",
            capture_output=True,
            timeout=timeout,
        )
        if check and result.returncode != 0:
            raise RuntimeError(f"arguments={arguments} status={result.returncode}: {result.stderr}")
        return result

    def get_json(self, *arguments, **options):
        return json.loads(self.run_command(*arguments, "--json", **options).stdout)

    def get_credentials(self, identity):
        return os.path.join(self.directory, "certificates", identity)

    def issue_certificate(self, role, name, *volumes):
        self.run_command(
            "certificates", "issue", role, name, *(["--volume", *volumes] if volumes else [])
        )

    def get_processes(self):
        return {process["name"]: process for process in self.get_json("cluster", "ps")}

    def list_names(self, prefix):
        return [name for name in self.get_processes() if name.startswith(prefix)]

    def list_stopped_names(self):
        return [name for name, process in self.get_processes().items() if not process["pid"]]

    def signal_processes(self, names, signal_number=signal.SIGKILL):
        processes = self.get_processes()
        for name in names:
            os.kill(processes[name]["pid"], signal_number)
        if signal_number == signal.SIGKILL:
            wait_until(lambda: set(names) <= set(self.list_stopped_names()), 10, 0.02)

    def restart_process(self, name):
        self.signal_processes([name])
        self.run_command("cluster", "start", name)

    def read_log(self, name):
        with open(os.path.join(self.directory, name, "process.log"), errors="replace") as log_file:
            return log_file.read()

    def connect_volume(self, name, identity, gateway_index=0, port=None):
        handle = nbd.NBD()
        handle.set_uri_allow_local_file(True)
        handle.connect_uri(
            f"nbds://127.0.0.1:{port or self.base_port + 20 + gateway_index}/{name}"
            f"?tls-certificates={self.get_credentials(identity)}"
        )
        return handle


def encode_value(*values):
    """Encodes as in docs/reference/wire-format.md: a list is a vector, a tuple a structure, bytes
    are raw."""
    output = bytearray()
    for value in values:
        if isinstance(value, int):
            value &= (1 << 64) - 1
            while value >= 128:
                output.append(value & 127 | 128)
                value >>= 7
            output.append(value)
        elif isinstance(value, str):
            output += encode_value(len(value)) + value.encode("latin-1")
        elif isinstance(value, list):
            output += encode_value(len(value), *value)
        elif isinstance(value, tuple):
            output += encode_value(*value)
        else:
            output += value
    return bytes(output)
