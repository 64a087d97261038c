"""Local clusters and their NBD clients, for scripts that use only the operator's interfaces."""

import argparse
import contextlib
import json
import os
import re
import signal
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

import nbd

import fault_cluster
from fault_cluster import EVAC_BINARY, MIB

KIB, GIB = 1 << 10, 1 << 30
DEFAULT_OPTIONS = dict(servers=3, disks_per_server=1, disk_size="256MiB", extent_size="1MiB",
                       gateways=1, threads=1)


class SetupError(Exception):
    """The script did not reach the state in which it can judge the product."""


def poll_until(predicate, timeout, interval=0.1):
    """Returns the first true value of `predicate`, or its last value after `timeout` seconds."""
    deadline = time.monotonic() + timeout
    while not (value := predicate()) and time.monotonic() < deadline:
        time.sleep(interval)
    return value


def wait_until(predicate, description, timeout=60, interval=0.1, is_required=True):
    if not (value := poll_until(predicate, timeout, interval)) and is_required:
        raise SetupError(f"{timeout=}s expired while waiting for {description}")
    return value


def run_with_timeout(function, timeout):
    """Returns the result of `function`, its libnbd error, or None if `timeout` expires first."""
    results = []

    def store_result():
        try:
            results.append(function())
        except nbd.Error as error:
            results.append(error)

    thread = threading.Thread(target=store_result, daemon=True)
    thread.start()
    thread.join(timeout)
    return results[0] if results else None


def replace_setting(path, key, value):
    text, count = re.subn(rf"(?m)^{key} = .*$", f"{key} = {json.dumps(value)}", path.read_text())
    if count == 0:
        raise SetupError(f"{path=} has no {key=}")
    path.write_text(text)


def connect_uri(uri):
    handle = nbd.NBD()
    handle.set_uri_allow_local_file(True)
    handle.connect_uri(uri)
    return handle


def try_write(handle, data, offset=0):
    """Returns an empty string, or the name of the error number."""
    try:
        handle.pwrite(data, offset)
        return ""
    except nbd.Error as error:
        return error.errno or error.string


class Cluster:
    """`directory` is that of a local cluster, or of one of its certificates."""

    def __init__(self, directory):
        self.directory = directory

    def make_command(self, *arguments):
        return [EVAC_BINARY, *map(str, arguments), "--cluster", str(self.directory)]

    def run(self, *arguments, check=True, timeout=200):
        result = subprocess.run(self.make_command(*arguments), capture_output=True, text=True,
                                stdin=subprocess.DEVNULL, timeout=timeout, errors="replace")
        if check and result.returncode != 0:
            raise SetupError(f"{arguments=} exited with status={result.returncode}: "
                             f"{result.stderr.strip()[-600:]}")
        return result

    def print_command(self, *arguments, timeout=200):
        result = self.run(*arguments, check=False, timeout=timeout)
        print(f"$ evac {' '.join(map(str, arguments))} -> status={result.returncode}\n"
              f"{(result.stdout + result.stderr).strip()[-2500:]}", flush=True)
        return result

    def run_json(self, *arguments, check=True):
        return json.loads(self.run(*arguments, "--json", check=check).stdout)

    def spawn_command(self, *arguments):
        return subprocess.Popen(self.make_command(*arguments), stdin=subprocess.DEVNULL, text=True,
                                stdout=subprocess.PIPE, stderr=subprocess.PIPE)

    def list_processes(self, role=None):
        return [row for row in self.run_json("cluster", "ps") if role in (None, row["role"])]

    def list_process_names(self, role=None):
        return [row["name"] for row in self.list_processes(role)]

    def get_pids(self, role=None):
        """Omits the processes that are not running."""
        return {row["name"]: row["pid"] for row in self.list_processes(role) if row["pid"]}

    def signal_processes(self, *names, signal_number=signal.SIGKILL):
        """Without `names`, signals every process of the cluster."""
        pids = self.get_pids()
        for name in names or pids:
            with contextlib.suppress(KeyError, ProcessLookupError):
                os.kill(pids[name], signal_number)

    def kill_processes(self, *names, signal_number=signal.SIGKILL):
        self.signal_processes(*names, signal_number=signal_number)
        wait_until(lambda: not set(names) & set(self.get_pids()), f"the exit of {names=}")

    def start_processes(self, *names):
        """Starts them together, because some wait for the others."""
        for process in [self.spawn_command("cluster", "start", name) for name in names]:
            process.communicate()

    def start_processes_except(self, *absent_names):
        self.start_processes(*(row["name"] for row in self.list_processes()
                               if not row["pid"] and row["name"] not in absent_names))

    def stop_all(self):
        with contextlib.suppress(SetupError):
            self.signal_processes(signal_number=signal.SIGCONT)
        self.run("cluster", "down", check=False)

    def get_data_directory(self, name):
        return self.directory / name / "data"

    def read_log(self, name):
        return (self.directory / name / "process.log").read_text(errors="replace")

    def get_status(self):
        return json.loads(self.run("status", "--json", check=False).stdout.strip() or "{}")

    def list_check_codes(self):
        return [check["code"] for check in self.get_status().get("checks", [])]

    def wait_until_healthy(self, timeout=90, is_required=True):
        def is_healthy():
            status = self.get_status()
            return (status.get("health"), status.get("moves_active")) == ("ok", 0)

        return wait_until(is_healthy, "health=ok and moves_active=0", timeout, 0.2, is_required)

    def list_disks(self, **fields):
        return [disk for disk in self.run_json("disk", "list") if fields.items() <= disk.items()]

    def list_disk_ids(self, **fields):
        return [disk["id"] for disk in self.list_disks(**fields)]

    def list_snapshots(self, name):
        return self.run_json("snapshot", "list", name)

    def get_owner(self, name):
        return self.run_json("volume", "show", name)["owner"]

    def wait_for_release(self, name):
        wait_until(lambda: not self.get_owner(name), f"the release of volume={name}")

    def get_uri(self, name, gateway=0, *arguments):
        noun = "snapshot" if "/" in name else "volume"
        return self.run(noun, "uri", name, "--gateway", gateway, *arguments).stdout.strip()

    def connect(self, name, gateway=0):
        return connect_uri(self.get_uri(name, gateway))

    @contextlib.contextmanager
    def open_connection(self, name, gateway=0):
        handle = self.connect(name, gateway)
        try:
            yield handle
        finally:
            with contextlib.suppress(nbd.Error):
                handle.shutdown()

    def write_data(self, name, offset, data):
        """Writes through a connection of its own, and waits until the volume has no owner."""
        with self.open_connection(name) as handle:
            for position in range(0, len(data), 4 * MIB):
                handle.pwrite(data[position:position + 4 * MIB], offset + position)
        self.wait_for_release(name)

    def write_pattern(self, name, byte, offset, length):
        self.write_data(name, offset, bytes([byte]) * length)

    def create_filled_volume(self, name, size, *options):
        contents = os.urandom(size)
        self.run("volume", "create", name, "--size", size, *options)
        self.write_data(name, 0, contents)
        return contents

    def read_contents(self, name, gateway=0):
        with self.open_connection(name, gateway) as handle:
            size = handle.get_size()
            return b"".join(handle.pread(min(4 * MIB, size - offset), offset)
                            for offset in range(0, size, 4 * MIB))

    def get_mirror_status(self, name):
        return self.run_json("mirror", "status", name)[0]

    def has_pulled(self, name, snapshot):
        status = self.get_mirror_status(name)
        return ((status["last_snapshot"], status["state"]) == (snapshot, "idle")
                and not self.run_json("volume", "show", status["name"]).get("partial"))


@contextlib.contextmanager
def create_temporary_directory():
    with tempfile.TemporaryDirectory(
            prefix="evac-known-", dir=os.environ.get("EVAC_TEMPORARY_ROOT", "/dev/shm"),
            ignore_cleanup_errors=True) as directory:
        yield Path(directory)


@contextlib.contextmanager
def start_cluster(cluster_type=Cluster, **options):
    """`options` are those of `evac cluster up`; True is a flag, and None omits a default."""
    flags = [f"--{name.replace('_', '-')}" + ("" if value is True else f"={value}")
             for name, value in (DEFAULT_OPTIONS | options).items() if value is not None]
    with create_temporary_directory() as directory:
        cluster = cluster_type(directory / "cluster")
        try:
            cluster.run("cluster", "up", *flags)
            yield cluster
        finally:
            cluster.stop_all()


class Testbed(contextlib.ExitStack):
    """A temporary directory, and clusters with disjoint ports."""

    def __init__(self):
        super().__init__()
        self.directory = self.enter_context(create_temporary_directory())
        self.base_ports = iter(range(10800, 20000, 500))

    def start_site(self, **options):
        return self.enter_context(start_cluster(base_port=next(self.base_ports), **options))


def run_script(run_scenario, add_arguments=None):
    """`run_scenario(arguments)` returns whether the bug has shown, and the result line."""
    parser = argparse.ArgumentParser(description=sys.modules["__main__"].__doc__)
    parser.add_argument("--control", action="store_true", help="leave the trigger out")
    if add_arguments:
        add_arguments(parser)
    arguments = parser.parse_args()

    def check_product():
        has_bug, message = run_scenario(arguments)
        return not has_bug, message

    fault_cluster.run_case(check_product)


def run_testbed_script(run_scenario, add_arguments=None):
    """Like `run_script`, for `run_scenario(testbed, arguments)`."""

    def run_in_testbed(arguments):
        with Testbed() as testbed:
            return run_scenario(testbed, arguments)

    run_script(run_in_testbed, add_arguments)
