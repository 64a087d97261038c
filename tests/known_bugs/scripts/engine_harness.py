"""Temporary local cluster and disk layout helpers for the scripts of this directory.

Environment: EVAC_BINARY, EVAC_BASE_PORT (first of 500 loopback ports), EVAC_TEMPORARY_ROOT.
"""

import json
import os
import re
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
PAGE_SIZE = 4096
BLOCK_SIZE = 65536
SLOT_SIZE = PAGE_SIZE + BLOCK_SIZE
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


class DiskLayout:
    """The regions of docs/disk-format.md."""

    def __init__(self, size_bytes):
        self.half_page_count = max(size_bytes // 64 // (2 * PAGE_SIZE), 32)
        self.journal_offset = 2 * PAGE_SIZE
        self.slots_offset = (1 + 2 * self.half_page_count) * 2 * PAGE_SIZE
        self.slot_count = (size_bytes - PAGE_SIZE - self.slots_offset) // SLOT_SIZE

    def get_slot_offset(self, slot):
        return self.slots_offset + slot * SLOT_SIZE


def read_bytes(path, offset, size):
    with open(path, "rb", buffering=0) as image:
        return os.pread(image.fileno(), size, offset)


def write_bytes(path, offset, data):
    with open(path, "r+b", buffering=0) as image:
        os.pwrite(image.fileno(), data, offset)


def flip_bit(path, offset):
    write_bytes(path, offset, bytes([read_bytes(path, offset, 1)[0] ^ 1]))


def find_data_offsets(path, block):
    """Returns the offsets at which a slot of the plaintext image `path` holds `block`."""
    layout = DiskLayout(os.path.getsize(path))
    offsets = (layout.get_slot_offset(slot) + PAGE_SIZE for slot in range(layout.slot_count))
    return [offset for offset in offsets if read_bytes(path, offset, 64) == block[:64]]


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

    def set_configuration(self, name, key, value):
        """Sets the top-level `key` of a process to the TOML `value`, or removes it if `value` is
        None."""
        path = os.path.join(self.directory, name, "config.toml")
        with open(path) as configuration:
            text = re.sub(rf"(?m)^{key} = .*\n", "", configuration.read())
        with open(path, "w") as configuration:
            configuration.write(("" if value is None else f"{key} = {value}\n") + text)

    def set_gateway_timeout(self, timeout, name="gateway-0"):
        self.kill_process(name)
        self.set_configuration(name, "io_timeout", f'"{timeout}"')
        self.start_process(name)

    def read_log(self, name):
        with open(os.path.join(self.directory, name, "process.log"), errors="replace") as log_file:
            return log_file.read()

    def connect_volume(self, name, gateway_index=0):
        handle = nbd.NBD()
        handle.connect_uri(f"nbd://127.0.0.1:{self.base_port + 20 + gateway_index}/{name}")
        return handle


def read_blocks(handle, indexes):
    """Reads the blocks concurrently, and returns their contents by index, or None after an
    error."""
    buffers, errors = {index: nbd.Buffer(BLOCK_SIZE) for index in indexes}, {}
    for index, buffer in buffers.items():
        handle.aio_pread(
            buffer,
            index * BLOCK_SIZE,
            completion=lambda error, index=index: errors.__setitem__(index, error.value) or 1,
        )
    while len(errors) < len(buffers):
        handle.poll(100)
    return {
        index: None if errors[index] else bytes(buffer.to_bytearray())
        for index, buffer in buffers.items()
    }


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
