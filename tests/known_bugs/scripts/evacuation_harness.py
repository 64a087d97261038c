"""Temporary local cluster and verifying libevac load for the scripts of this directory.

Usage: import it from a script that runs from a project checkout's root.
Environment: EVAC_BINARY (default build/bin/evac; libevac.so is taken from ../lib), EVAC_BASE_PORT,
EVAC_TEMPORARY_ROOT (default /dev/shm), EVAC_LOG_DIRECTORY (receives the process logs at the end).
"""

import collections
import ctypes
import json
import os
import random
import shutil
import signal
import struct
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from pathlib import Path

import local_cluster

EVAC_BINARY = Path(os.environ.get("EVAC_BINARY", "build/bin/evac")).resolve()
BLOCK_SIZE = 65536
MIB = 1 << 20
IS_CONTROL = "--control" in sys.argv
START_TIME = time.monotonic()
STATUS_NAMES = (
    "OK INVALID_ARGUMENT NOT_FOUND ALREADY_EXISTS FENCED NO_SPACE IO_ERROR UNAVAILABLE DENIED"
    .split()
)
signal.signal(signal.SIGTERM, lambda *_: sys.exit(143))


def log_message(*values):
    print(f"[{time.monotonic() - START_TIME:6.1f}s]", *values, flush=True)


def wait_until(predicate, timeout, interval=0.3):
    deadline = time.monotonic() + timeout
    while time.monotonic() < deadline:
        if predicate():
            return True
        time.sleep(interval)
    return False


def require_condition(is_met, description):
    if not is_met:
        raise RuntimeError(f"precondition not met: {description}")


def run_scenario(scenario):
    """`scenario` returns (is_correct, message). An exception is a set-up failure."""
    try:
        is_correct, message = scenario()
    except Exception as error:
        traceback.print_exc()
        print(f"ERROR: {error}", flush=True)
        os._exit(2)
    print(("PASS: " if is_correct else "FAIL: ") + message, flush=True)
    os._exit(0 if is_correct else 1)


class Cluster:
    """Keyword arguments are options of `evac cluster up`; True is a flag."""

    def __init__(self, **options):
        self.options = {
            "disk_size": "64MiB",
            "threads": 1,
            "gateways": 1,
            "grace_period": "10m",
            "extent_size": "1MiB",
            **options,
        }
        self.root = Path(
            tempfile.mkdtemp(
                prefix="evacuation-", dir=os.environ.get("EVAC_TEMPORARY_ROOT", "/dev/shm")
            )
        )
        self.directory = self.root / "cluster"
        self.base_port = int(os.environ.get("EVAC_BASE_PORT", "23000"))
        self.child_processes = {}

    def __enter__(self):
        arguments = []
        for key, value in self.options.items():
            if value is not False:
                arguments += ["--" + key.replace("_", "-")] + ([] if value is True else [value])
        try:
            self.run_command("cluster", "up", "--base-port", self.base_port, *arguments)
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for process in self.child_processes.values():
            process.kill()
            process.wait()
        self.run_command("cluster", "down", check=False)
        if log_directory := os.environ.get("EVAC_LOG_DIRECTORY"):
            os.makedirs(log_directory, exist_ok=True)
            for path in self.directory.glob("*/process.log"):
                shutil.copy(path, Path(log_directory) / f"{path.parent.name}.log")
        shutil.rmtree(self.root, ignore_errors=True)

    def run_command(self, *arguments, check=True, timeout=170):
        result = subprocess.run(
            [EVAC_BINARY, "--cluster", self.directory, *map(str, arguments)],
            capture_output=True,
            text=True,
            timeout=timeout,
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
            "extents_at_risk",
            "extents_blocked",
            "blocked_reason",
            "moves_active",
            "cutovers_total",
            "leader",
        )
        return {
            **{key: status[key] for key in keys},
            "checks": [
                check.get("name") or check.get("code") or check for check in status["checks"]
            ],
        }

    def get_disks(self, **fields):
        return [disk for disk in self.get_json("disk", "list") if fields.items() <= disk.items()]

    def get_disk(self, disk_id):
        return self.get_disks(id=disk_id)[0]

    def get_disk_ids(self, **fields):
        return [disk["id"] for disk in self.get_disks(**fields)]

    def get_fill_level(self, disk_id):
        disk = self.get_disk(disk_id)
        return disk["used_bytes"] / disk["capacity_bytes"]

    def is_drained(self, *disk_ids):
        return set(disk_ids) <= set(self.get_disk_ids(state="drained"))

    def add_disk(self, server, *options):
        return self.get_json("disk", "add", "--server", server, *options)["id"]

    def locate_block(self, name, block_index):
        return self.get_json("volume", "locate", name, "--block", block_index)

    def connect_nbd(self, name, gateway=0):
        return local_cluster.Cluster(self.directory).connect(name, gateway)

    def get_extents(self, volume_name):
        return self.get_json("volume", "extents", volume_name)

    def format_disks(self):
        return " ".join(
            f"s{disk['server'][8:]}/d{disk['id'][5:]}:{disk['state']}"
            f"{':slow' if disk['slow'] else ''}:"
            f"{100 * disk['used_bytes'] / disk['capacity_bytes']:.1f}%:{disk['extent_count']}"
            for disk in self.get_disks()
        ).replace("active:", "")

    def get_processes(self):
        return {process["name"]: process for process in self.get_json("cluster", "ps")}

    def signal_process(self, name, signal_number):
        os.kill(self.get_processes()[name]["pid"], signal_number)

    def kill_process(self, name):
        self.signal_process(name, signal.SIGKILL)
        wait_until(lambda: self.get_processes()[name]["pid"] is None, 10, 0.02)

    def start_process(self, name):
        self.run_command("cluster", "start", name)

    def create_volume(self, name, size_mib, *options, io_timeout=30):
        self.run_command("volume", "create", name, "--size", f"{size_mib}MiB", *options)
        return Volume(self, name, io_timeout)


class Connection:
    """One libevac client with one open volume."""

    library = None

    def __init__(self, cluster, name, io_timeout):
        if Connection.library is None:
            library = Connection.library = ctypes.CDLL(
                str(EVAC_BINARY.parent.parent / "lib" / "libevac.so")
            )
            library.evac_get_error_message.restype = ctypes.c_char_p
            library.evac_get_volume_size.restype = ctypes.c_uint64
            library.evac_read.argtypes = [
                ctypes.c_void_p,
                ctypes.c_uint64,
                ctypes.c_char_p,
                ctypes.c_size_t,
            ]
            library.evac_write.argtypes = library.evac_read.argtypes
            library.evac_write_zeroes.argtypes = [ctypes.c_void_p, ctypes.c_uint64, ctypes.c_uint64]
        self.client, self.handle = ctypes.c_void_p(), ctypes.c_void_p()
        status = self.library.evac_open_client(
            str(cluster.directory).encode(), 0, int(io_timeout * 1000), ctypes.byref(self.client)
        )
        status = status or self.library.evac_open_volume(
            self.client, name.encode(), ctypes.byref(self.handle)
        )
        require_condition(
            status == 0, f"volume={name} opens: {self.library.evac_get_error_message()}"
        )

    def close_connection(self):
        self.library.evac_close_volume(self.handle)
        self.library.evac_close_client(self.client)


def make_block(block_index, version):
    return (
        struct.pack("<QQ", block_index + 1, version) * (BLOCK_SIZE // 16)
        if version
        else bytes(BLOCK_SIZE)
    )


class Volume:
    """Compares each read with the versions that the block may have. One thread at a time uses a
    block."""

    def __init__(self, cluster, name, io_timeout=30):
        self.name = name
        self.writer = Connection(cluster, name, io_timeout)
        # It reads rarely, so its map is usually stale.
        self.reader = Connection(cluster, name, io_timeout)
        self.library = Connection.library
        self.block_count = self.library.evac_get_volume_size(self.writer.handle) // BLOCK_SIZE
        self.permitted_versions = collections.defaultdict(lambda: {0})
        self.versions = iter(range(1, 1 << 60))
        self.errors, self.wrong_reads, self.slow_requests, self.threads = [], [], [], []
        self.request_count = self.maximum_latency = 0

    def record_request(self, kind, block_index, start_time, status):
        latency = time.monotonic() - start_time
        self.request_count += 1
        self.maximum_latency = max(self.maximum_latency, latency)
        description = (round(start_time - START_TIME, 1), kind, block_index, round(latency, 1))
        if latency > 5:
            self.slow_requests.append(description)
        if status != 0:
            self.errors.append(
                (*description, STATUS_NAMES[status], self.library.evac_get_error_message().decode())
            )
        return status == 0

    def write_blocks(self, first_index, count=1, is_trim=False):
        version = 0 if is_trim else next(self.versions)
        indices = range(first_index, first_index + count)
        start_time = time.monotonic()
        if is_trim:
            status = self.library.evac_write_zeroes(
                self.writer.handle, first_index * BLOCK_SIZE, count * BLOCK_SIZE
            )
        else:
            data = b"".join(make_block(index, version) for index in indices)
            status = self.library.evac_write(
                self.writer.handle, first_index * BLOCK_SIZE, data, len(data)
            )
        for index in indices:
            self.permitted_versions[index] = {version} | (
                self.permitted_versions[index] if status else set()
            )
        return self.record_request("trim" if is_trim else "write", first_index, start_time, status)

    def verify_blocks(self, first_index, count=1, connection=None):
        buffer = ctypes.create_string_buffer(count * BLOCK_SIZE)
        start_time = time.monotonic()
        status = self.library.evac_read(
            (connection or self.writer).handle, first_index * BLOCK_SIZE, buffer, len(buffer)
        )
        if not self.record_request("read", first_index, start_time, status):
            return False
        data = buffer.raw
        for position, index in enumerate(range(first_index, first_index + count)):
            block = data[position * BLOCK_SIZE:(position + 1) * BLOCK_SIZE]
            header = struct.unpack_from("<QQ", block)
            if header[1] not in self.permitted_versions[index] or block != make_block(
                index, header[1]
            ):
                self.wrong_reads.append(
                    (
                        round(start_time - START_TIME, 1),
                        index,
                        header,
                        set(self.permitted_versions[index]),
                    )
                )
        return True

    def write_all(self):
        return all(
            [
                self.write_blocks(index, min(16, self.block_count - index))
                for index in range(0, self.block_count, 16)
            ]
        )

    def verify_all(self):
        return (
            all(
                self.verify_blocks(index, min(16, self.block_count - index), self.reader)
                for index in range(0, self.block_count, 16)
            )
            and not self.wrong_reads
        )

    def start_load(self, thread_count=4, interval=0.01, trim_share=0.08, has_hot_block=False):
        """Thread i owns the groups of 16 blocks i, i + thread_count, and so on. Group 0 has the hot
        block."""

        def send_requests(groups):
            while not self.stop_event.wait(interval):
                offset = random.randrange(16)
                count = 1 if random.random() < 0.8 else random.randint(1, 16 - offset)
                first_index, draw = random.choice(groups) * 16 + offset, random.random()
                if draw < 0.5:
                    self.write_blocks(first_index, count, draw < trim_share)
                else:
                    self.verify_blocks(first_index, count, self.reader if draw > 0.9 else None)

        def rewrite_hot_block():
            while not self.stop_event.wait(0.002):
                self.write_blocks(0)
                if random.random() < 0.3:
                    self.verify_blocks(0, 1, self.reader)

        self.stop_event = threading.Event()
        self.threads = [
            threading.Thread(
                target=send_requests,
                daemon=True,
                args=(range(1 + index, self.block_count // 16, thread_count),),
            )
            for index in range(thread_count)
        ]
        if has_hot_block:
            self.threads.append(threading.Thread(target=rewrite_hot_block, daemon=True))
        for thread in self.threads:
            thread.start()

    def stop_load(self):
        self.stop_event.set()
        for thread in self.threads:
            thread.join()

    def format_counts(self):
        return (
            f"request_count={self.request_count} error_count={len(self.errors)} "
            f"wrong_read_count={len(self.wrong_reads)} maximum_latency={self.maximum_latency:.1f}s"
        )
