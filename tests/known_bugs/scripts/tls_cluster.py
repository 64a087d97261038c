"""A temporary `--tls` cluster, whose commands and connections can use any of its certificates.

Environment: EVAC_BINARY, EVAC_TEMPORARY_ROOT.
"""

import json
import os
import shutil
import signal
import subprocess
import tempfile

from cluster_harness import log_message
from fault_cluster import EVAC_BINARY, MIB, wait_until
from local_cluster import connect_uri


class Cluster:
    def __init__(self, base_port=27000, **options):
        self.options = {"servers": 3, "disks_per_server": 1, "disk_size": "128MiB",
                        "extent_size": "1MiB", "gateways": 1, **options}
        self.root = tempfile.mkdtemp(dir=os.environ.get("EVAC_TEMPORARY_ROOT", "/dev/shm"))
        self.directory = os.path.join(self.root, "cluster")
        self.base_port = base_port

    def __enter__(self):
        flags = [f"--{name.replace('_', '-')}" + ("" if value is True else f"={value}")
                 for name, value in self.options.items()]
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

    def run_command(self, *arguments, check=True, timeout=120, identity=None, cwd=None):
        result = subprocess.run(self.make_command(*arguments, identity=identity), text=True,
                                errors="replace", capture_output=True, timeout=timeout, cwd=cwd,
                                stdin=subprocess.DEVNULL)
        if check and result.returncode != 0:
            raise RuntimeError(f"arguments={arguments} status={result.returncode}: {result.stderr}")
        return result

    def log_command(self, *arguments, **options):
        """Runs a command that may fail, and prints its exit status and output."""
        result = self.run_command(*arguments, check=False, **options)
        log_message(f"[{options.get('identity') or 'operator'}] evac", *arguments,
                    f"-> {result.returncode}:", (result.stdout + result.stderr).strip()[:900])
        return result

    def get_json(self, *arguments, **options):
        return json.loads(self.run_command(*arguments, "--json", **options).stdout)

    def get_credentials(self, identity):
        return os.path.join(self.directory, "certificates", identity)

    def issue_certificate(self, role, name, *arguments):
        self.run_command("certificates", "issue", role, name, *arguments)

    def get_processes(self):
        return {process["name"]: process for process in self.get_json("cluster", "ps")}

    def list_stopped_names(self):
        return [name for name, process in self.get_processes().items() if not process["pid"]]

    def signal_processes(self, names, signal_number=signal.SIGKILL):
        processes = self.get_processes()
        for name in names:
            os.kill(processes[name]["pid"], signal_number)
        if signal_number == signal.SIGKILL:
            wait_until(lambda: set(names) <= set(self.list_stopped_names()), 10, 0.05)

    def get_memory_mib(self, name, field="VmRSS"):
        with open(f"/proc/{self.get_processes()[name]['pid']}/status") as status_file:
            return next(int(line.split()[1]) // 1024 for line in status_file
                        if line.startswith(field))

    def read_log(self, name):
        with open(os.path.join(self.directory, name, "process.log"), errors="replace") as log_file:
            return log_file.read()

    def make_uri(self, name, identity="operator", gateway_index=0):
        return (f"nbds://127.0.0.1:{self.base_port + 20 + gateway_index}/{name}"
                f"?tls-certificates={self.get_credentials(identity)}")

    def connect_volume(self, name, identity="operator", gateway_index=0):
        return connect_uri(self.make_uri(name, identity, gateway_index))

    def write_volume(self, name, data, offset=0, identity="operator"):
        """Writes `data`, and closes the connection cleanly, which releases the volume."""
        handle = self.connect_volume(name, identity)
        for position in range(0, len(data), 4 * MIB):
            handle.pwrite(data[position:position + 4 * MIB], offset + position)
        handle.shutdown()
        wait_until(lambda: not self.get_json("volume", "show", name).get("owner"), 10)

    def read_volume(self, name, size, offset=0, identity="operator"):
        handle = self.connect_volume(name, identity)
        try:
            return bytes(handle.pread(size, offset))
        finally:
            handle.shutdown()
