"""Temporary local cluster and disk layout helpers for the scripts of this directory.

Environment: EVAC_BINARY, EVAC_BASE_PORT (first of 500 loopback ports), EVAC_TEMPORARY_ROOT.
"""

import json
import os
import shutil
import signal
import struct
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
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))


def log_message(*values):
    print(f"[{time.monotonic() - START_TIME:6.1f}s]", *values, flush=True)


def get_option(name, default):
    return type(default)(sys.argv[sys.argv.index(name) + 1]) if name in sys.argv else default


def wait_until(predicate, timeout, interval=0.2):
    deadline = time.monotonic() + timeout
    while time.monotonic() < deadline:
        if predicate():
            return True
        time.sleep(interval)
    return False


def run_scenario(scenario):
    """Runs `scenario`, which returns (is_correct, message), and exits with 0, 1, or 2 on an
    exception."""
    try:
        is_correct, message = scenario()
    except Exception as error:
        traceback.print_exc()
        print(f"SETUP FAILED: {error!r}", flush=True)
        os._exit(2)
    print(("PASS: " if is_correct else "FAIL: ") + message, flush=True)
    os._exit(0 if is_correct else 1)


def make_block(block_index, version):
    return (
        struct.pack("<QQ", block_index + 1, version) * (BLOCK_SIZE // 16)
        if version
        else bytes(BLOCK_SIZE)
    )


def read_bytes(path, offset, size):
    with open(path, "rb", buffering=0) as image:
        return os.pread(image.fileno(), size, offset)


def write_bytes(path, offset, data):
    with open(path, "r+b", buffering=0) as image:
        os.pwrite(image.fileno(), data, offset)


class Cluster:
    def __init__(self, *options):
        self.options = [str(option) for option in options]
        self.root = tempfile.mkdtemp(
            prefix="evac-engine-", dir=os.environ.get("EVAC_TEMPORARY_ROOT", "/dev/shm")
        )
        self.directory = os.path.join(self.root, "cluster")
        self.base_port = int(os.environ.get("EVAC_BASE_PORT", "23500"))
        self.cleanups = []

    def __enter__(self):
        try:
            self.run_command("cluster", "up", "--base-port", self.base_port, *self.options)
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        self.run_command("cluster", "down", check=False)
        for cleanup in reversed(self.cleanups):
            cleanup()
        if os.environ.get("EVAC_LOG_DIRECTORY"):
            shutil.copytree(
                self.directory,
                os.environ["EVAC_LOG_DIRECTORY"],
                dirs_exist_ok=True,
                ignore=shutil.ignore_patterns("data", "certificates"),
            )
        shutil.rmtree(self.root, ignore_errors=True)

    def run_command(self, *arguments, check=True, timeout=170, preexec_fn=None):
        result = subprocess.run(
            [EVAC_BINARY, "--cluster", self.directory, *map(str, arguments)],
            capture_output=True,
            text=True,
            timeout=timeout,
            preexec_fn=preexec_fn,
        )
        if check and result.returncode != 0:
            raise RuntimeError(
                f"arguments={arguments} returncode={result.returncode}: {result.stderr}"
            )
        return result

    def get_json(self, *arguments):
        return json.loads(self.run_command(*arguments, "--json").stdout)

    def get_status(self):
        status = self.get_json("status")
        keys = (
            "health",
            "min_copies",
            "extents_degraded",
            "extents_blocked",
            "moves_active",
            "cutovers_total",
        )
        return {key: status[key] for key in keys} | {
            "checks": [check["code"] for check in status["checks"]]
        }

    def is_healthy(self):
        status = self.get_status()
        return status["health"] == "ok" and status["moves_active"] == 0

    def get_disks(self):
        return sorted(
            self.get_json("disk", "list"), key=lambda disk: (disk["server"], disk["path"])
        )

    def get_pid(self, name):
        return next(
            process["pid"] for process in self.get_json("cluster", "ps") if process["name"] == name
        )

    def kill_process(self, name):
        pid = self.get_pid(name)
        if pid:
            os.kill(pid, signal.SIGKILL)
        wait_until(lambda: self.get_pid(name) is None, 15, 0.02)

    def start_process(self, name, check=True):
        return self.run_command("cluster", "start", name, check=check)

    def read_log(self, name):
        with open(os.path.join(self.directory, name, "process.log"), errors="replace") as log_file:
            return log_file.read()

    def connect_volume(self, name, gateway_index=0):
        handle = nbd.NBD()
        handle.connect_uri(f"nbd://127.0.0.1:{self.base_port + 20 + gateway_index}/{name}")
        return handle


def write_blocks(handle, indexes, version, queue_depth):
    """Writes make_block(index, version) to each block, and returns the error numbers by index."""
    errors = {}
    for count, index in enumerate(indexes):
        while count - len(errors) >= queue_depth:
            handle.poll(100)
        handle.aio_pwrite(
            nbd.Buffer.from_bytearray(bytearray(make_block(index, version))),
            index * BLOCK_SIZE,
            completion=lambda error, index=index: errors.__setitem__(index, error.value) or 1,
        )
    while len(errors) < len(indexes):
        handle.poll(100)
    return errors
