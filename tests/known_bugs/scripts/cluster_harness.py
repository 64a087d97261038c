"""Temporary local cluster, TCP proxy and NBD functions for the scripts in this directory.

Environment: EVAC_BINARY (default build/bin/evac), EVAC_BASE_PORT (first of 600 loopback ports),
EVAC_TEMPORARY_ROOT (default /dev/shm).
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
BASE_PORT = int(os.environ.get("EVAC_BASE_PORT", "23000"))
IS_CONTROL = "--control" in sys.argv
BLOCK_SIZE = 65536
MIB = 1 << 20
START_TIME = time.monotonic()
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))


def log_message(*values):
    print(f"[{time.monotonic() - START_TIME:6.1f}s]", *values, flush=True)


def wait_until(predicate, timeout, interval=0.2):
    deadline = time.monotonic() + timeout
    while time.monotonic() < deadline:
        if predicate():
            return True
        time.sleep(interval)
    return False


def run_case(function):
    """`function` returns (is_correct, message). An exception is a failure of the set-up."""
    try:
        is_correct, message = function()
    except Exception as error:
        traceback.print_exc()
        print(f"SETUP FAILED: {error!r}", flush=True)
        os._exit(2)
    print(("PASS: " if is_correct else "FAIL: ") + message, flush=True)
    os._exit(0 if is_correct else 1)


def make_block(block_index, version):
    if version == 0:
        return bytes(BLOCK_SIZE)
    return struct.pack("<QQ", block_index + 1, version) * (BLOCK_SIZE // 16)


class Cluster:
    def __init__(self, **options):
        self.options = {
            "servers": 4,
            "disks_per_server": 1,
            "disk_size": "64MiB",
            "threads": 1,
            "extent_size": "1MiB",
            "gateways": 1,
        } | options
        self.root = tempfile.mkdtemp(
            prefix="evac-operator-", dir=os.environ.get("EVAC_TEMPORARY_ROOT", "/dev/shm")
        )
        self.directory = os.path.join(self.root, "cluster")

    def __enter__(self):
        flags = [
            f"--{name.replace('_', '-')}" + ("" if value is True else f"={value}")
            for name, value in self.options.items()
        ]
        try:
            self.run_command("cluster", "up", "--base-port", BASE_PORT, *flags)
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        self.run_command("cluster", "down", check=False)
        if output_directory := os.environ.get("EVAC_LOG_DIRECTORY"):
            os.makedirs(output_directory, exist_ok=True)
            for name in os.listdir(self.directory):
                if os.path.exists(self.get_path(name, "process.log")):
                    shutil.copy(
                        self.get_path(name, "process.log"), f"{output_directory}/{name}.log"
                    )
        shutil.rmtree(self.root, ignore_errors=True)

    def get_path(self, *parts):
        return os.path.join(self.directory, *parts)

    def make_command(self, *arguments, configuration=None):
        return [EVAC_BINARY, "--cluster", configuration or self.directory, *map(str, arguments)]

    def run_command(self, *arguments, check=True, timeout=150, configuration=None, is_logged=False):
        result = subprocess.run(
            self.make_command(*arguments, configuration=configuration),
            capture_output=True,
            text=True,
            timeout=timeout,
        )
        if is_logged:
            log_message(
                "evac",
                *arguments,
                f"-> exit_status={result.returncode}:",
                (result.stdout + result.stderr).strip()[-1500:],
            )
        elif check and result.returncode != 0:
            raise RuntimeError(
                f"arguments={arguments} exit_status={result.returncode}: {result.stderr}"
            )
        return result

    def log_command(self, *arguments, **options):
        """Runs a command, prints its output, and accepts any exit status."""
        return self.run_command(*arguments, is_logged=True, **options)

    def get_json(self, *arguments, **options):
        return json.loads(self.run_command(*arguments, "--json", **options).stdout)

    def get_status(self):
        status = self.get_json("status", check=False)
        summary = {
            key: status[key]
            for key in (
                "health",
                "min_copies",
                "extents_degraded",
                "extents_blocked",
                "moves_active",
            )
        }
        return summary | {"checks": [check["code"] for check in status["checks"]]}

    def wait_until_healthy(self, timeout=60):
        def is_healthy():
            status = self.get_status()
            return status["health"] == "ok" and status["moves_active"] == 0

        return wait_until(is_healthy, timeout)

    def get_disks(self):
        return {disk["id"]: disk for disk in self.get_json("disk", "list")}

    def wait_for_state(self, disk_ids, state, timeout=30):
        def has_state():
            disks = self.get_disks()
            return all(disks[disk_id]["state"] == state for disk_id in disk_ids)

        if not wait_until(has_state, timeout):
            raise RuntimeError(f"disks={disk_ids} did not reach state={state}")

    def get_pids(self):
        return {process["name"]: process["pid"] for process in self.get_json("cluster", "ps")}

    def signal_process(self, name, signal_number):
        os.kill(self.get_pids()[name], signal_number)

    def kill_processes(self, *names):
        pids = self.get_pids()
        for name in names:
            os.kill(pids[name], signal.SIGKILL)
        wait_until(lambda: all(self.get_pids()[name] is None for name in names), 10, 0.02)

    def start_process(self, name):
        self.run_command("cluster", "start", name)

    def edit_configuration(self, name, pattern, replacement):
        with open(self.get_path(name, "config.toml")) as file:
            text = file.read()
        with open(self.get_path(name, "config.toml"), "w") as file:
            file.write(re.sub(pattern, replacement, text, flags=re.MULTILINE))

    def read_log(self, name):
        with open(self.get_path(name, "process.log"), errors="replace") as file:
            return file.read()

    def connect_volume(self, name, gateway_index=0):
        handle = nbd.NBD()
        handle.connect_uri(f"nbd://127.0.0.1:{BASE_PORT + 20 + gateway_index}/{name}")
        return handle

    def write_volume(self, name, block_count, version):
        """Writes blocks 0..block_count-1, and waits until the volume has no owner."""
        handle = self.connect_volume(name)
        for index in range(block_count):
            handle.pwrite(make_block(index, version), index * BLOCK_SIZE)
        handle.shutdown()
        wait_until(lambda: not self.get_json("volume", "show", name)["owner"], 15)
