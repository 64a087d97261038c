"""Temporary local cluster, private mounts and a verified NBD load for the scripts in this
directory.

Environment: EVAC_BINARY (default build/bin/evac), EVAC_PREVIOUS_BINARY, EVAC_BASE_PORT (first of
600 loopback ports), EVAC_TEMPORARY_ROOT (default /dev/shm), EVAC_LOG_DIRECTORY (keeps the process
logs).
"""

import contextlib
import glob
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
import urllib.request

import nbd

EVAC_BINARY = os.path.abspath(os.environ.get("EVAC_BINARY", "build/bin/evac"))
PREVIOUS_BINARY = os.path.abspath(
    os.environ.get("EVAC_PREVIOUS_BINARY", "build-previous/build/bin/evac")
)
BASE_PORT = int(os.environ.get("EVAC_BASE_PORT", "27000"))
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
    def __init__(self, binary=EVAC_BINARY, **options):
        self.binary = binary
        self.options = {
            "servers": 4,
            "disks_per_server": 1,
            "disk_size": "64MiB",
            "threads": 1,
            "extent_size": "1MiB",
            "gateways": 1,
        } | options
        self.root = tempfile.mkdtemp(
            prefix="evac-platform-", dir=os.environ.get("EVAC_TEMPORARY_ROOT", "/dev/shm")
        )
        self.directory = os.path.join(self.root, "cluster")
        self.processes = {}
        self.early_cleanups = []
        self.cleanups = contextlib.ExitStack()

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
        for cleanup in self.early_cleanups:
            cleanup()
        self.kill_processes(*self.processes)
        self.run_command("cluster", "down", check=False)
        if output_directory := os.environ.get("EVAC_LOG_DIRECTORY"):
            os.makedirs(output_directory, exist_ok=True)
            for path in glob.glob(self.get_path("*", "process.log")):
                shutil.copy(path, f"{output_directory}/{path.split('/')[-2]}.log")
        self.cleanups.close()
        shutil.rmtree(self.root, ignore_errors=True)

    def get_path(self, *parts):
        return os.path.join(self.directory, *parts)

    def run_command(self, *arguments, check=True, timeout=150, is_logged=False):
        # Through the directory, `disk add` accepts only the servers of `cluster up`.
        configuration = self.get_path("client.toml") if "--path" in arguments else self.directory
        try:
            result = subprocess.run(
                [self.binary, "--cluster", configuration, *map(str, arguments)],
                capture_output=True,
                text=True,
                timeout=timeout,
            )
        except subprocess.TimeoutExpired:
            result = subprocess.CompletedProcess(
                arguments, 124, "", f"no result within timeout={timeout}s"
            )
        if is_logged:
            log_message(
                "evac",
                *arguments,
                f"-> exit_status={result.returncode}:",
                (result.stdout + result.stderr).strip()[-2500:],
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
            for key in ("health", "min_copies", "extents_blocked", "moves_active", "leader")
        }
        return summary | {"checks": [check["code"] for check in status["checks"]]}

    def wait_until_healthy(self, timeout=60):
        def is_healthy():
            status = self.get_status()
            return status["health"] == "ok" and status["moves_active"] == 0

        return wait_until(is_healthy, timeout)

    def get_disks(self):
        return {disk["id"]: disk for disk in self.get_json("disk", "list")}

    def get_states(self, disk_ids):
        disks = self.get_disks()
        return {disk_id: disks[disk_id]["state"] for disk_id in disk_ids}

    def wait_for_state(self, disk_ids, state, timeout=30):
        return wait_until(lambda: set(self.get_states(disk_ids).values()) == {state}, timeout)

    def get_metrics(self, controller_index):
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        text = (
            opener.open(f"http://127.0.0.1:{BASE_PORT + 15 + controller_index}/metrics", timeout=10)
            .read()
            .decode()
        )
        return {
            line.rpartition(" ")[0]: float(line.rpartition(" ")[2])
            for line in text.splitlines()
            if not line.startswith("#")
        }

    def get_pids(self):
        pids = {process["name"]: process["pid"] for process in self.get_json("cluster", "ps")}
        return pids | {
            name: process.pid if process.poll() is None else None
            for name, process in self.processes.items()
        }

    def list_names(self, role):
        return [
            process["name"] for process in self.get_json("cluster", "ps") if process["role"] == role
        ]

    def signal_process(self, name, signal_number):
        os.kill(self.get_pids()[name], signal_number)

    def kill_processes(self, *names):
        if not names:
            return
        pids = self.get_pids()
        for name in names:
            if pids[name]:
                os.kill(pids[name], signal.SIGKILL)
        wait_until(lambda: not any(map(self.get_pids().get, names)), 10, 0.02)
        for name in names:
            self.processes.pop(name, None)

    def start_process(self, name, prefix=(), environment=None, stderr=None, binary=None):
        """Runs `evac run` on the configuration of `name`, after the words of `prefix`."""
        with open(self.get_path(name, "process.log"), "a") as log_file:
            self.processes[name] = subprocess.Popen(
                [*prefix, binary or self.binary, "run", self.get_path(name, "config.toml")],
                stdin=subprocess.DEVNULL,
                stdout=log_file,
                stderr=stderr or log_file,
                env=os.environ | (environment or {}),
                start_new_session=True,
            )

    def restart_process(self, name, **options):
        self.kill_processes(name)
        self.start_process(name, **options)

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

    def create_volume(self, name, block_count, version=1):
        """Creates a volume, writes all its blocks, and waits until it has no owner."""
        self.run_command("volume", "create", name, "--size", block_count * BLOCK_SIZE)
        handle = self.connect_volume(name)
        for index in range(block_count):
            handle.pwrite(make_block(index, version), index * BLOCK_SIZE)
        handle.shutdown()
        wait_until(lambda: not self.get_json("volume", "show", name)["owner"], 15)
