"""Real etcd members and controllers, with stand-in storage servers, on loopback sockets."""

import argparse
import json
import os
import subprocess
import time
import urllib.request
from collections.abc import Callable
from pathlib import Path
from typing import Any

from harness.cluster import MIB, JsonObject
from harness.polling import wait_until
from harness.programs import format_flags

SERVER_PROCESS_COUNT = 6
HTTP_PORT_OFFSET = 15


def measure_wait(condition: Callable[[], object], timeout: float = 90) -> float:
    """Returns the seconds until `condition` holds."""
    start_time = time.monotonic()
    wait_until(condition, str(condition), timeout, interval=0.05)
    return round(time.monotonic() - start_time, 2)


def fetch_url(url: str, body: bytes | None) -> bytes:
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url, body) as response:
        return bytes(response.read())


def read_cpu_seconds(pid: int, is_main_thread_only: bool) -> float:
    path = f"/proc/{pid}/task/{pid}/stat" if is_main_thread_only else f"/proc/{pid}/stat"
    fields = Path(path).read_text().split()
    return (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK")


def read_peak_memory_mib(pid: int) -> int:
    text = Path(f"/proc/{pid}/status").read_text()
    return int(text.split("VmHWM:")[1].split()[0]) // 1024


class MapService:
    def __init__(self, options: argparse.Namespace, directory: Path) -> None:
        self.options = options
        self.directory = directory
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.etcd_addresses = [self.make_address(2 * index) for index in range(3)]
        self.controller_addresses = [self.make_address(10 + index) for index in range(3)]
        self.write_configs()

    def make_address(self, port_offset: int) -> str:
        return f"127.0.0.1:{self.options.base_port + port_offset}"

    def write_configs(self) -> None:
        members = "".join(
            f'[[members]]\nname = "etcd-{index}"\nclient = "{address}"\n'
            f'peer = "{self.make_address(2 * index + 1)}"\n'
            for index, address in enumerate(self.etcd_addresses)
        )
        configs = {f"etcd-{index}": f'role = "etcd"\n{members}' for index in range(3)}
        for index, address in enumerate(self.controller_addresses):
            configs[f"controller-{index}"] = (
                f'role = "controller"\nlisten = "{address}"\n'
                f'http_listen = "{self.make_address(HTTP_PORT_OFFSET + index)}"\n'
                f"etcd = {json.dumps(self.etcd_addresses)}\n"
            )
        for name, text in configs.items():
            (self.directory / f"{name}.toml").write_text(
                f'name = "{name}"\ndata_directory = "{name}"\ntrusted_network = true\n{text}'
            )
        for index, addresses in enumerate(
            [[address] for address in self.controller_addresses] + [self.controller_addresses]
        ):
            (self.directory / f"client-{index}.toml").write_text(
                f"controllers = {json.dumps(addresses)}\n"
            )

    def start_process(self, name: str, program: str, *arguments: object) -> None:
        command = [str(self.options.binary_directory / program), *map(str, arguments)]
        with open(self.directory / f"{name}.out", "wb") as output:
            with open(self.directory / f"{name}.log", "ab") as log:
                self.processes[name] = subprocess.Popen(command, stdout=output, stderr=log)

    def start_role(self, name: str) -> None:
        self.start_process(name, "evac", "run", self.directory / f"{name}.toml")

    def start_load(self, name: str, load: str, **flags: object) -> None:
        shared_flags = {
            "controllers": ",".join(self.controller_addresses),
            "volume_count": self.options.volume_count,
            "extents_per_volume": self.options.extents_per_volume,
            "extent_gib": self.options.extent_gib,
        }
        self.start_process(name, "map_load", load, *format_flags(**shared_flags | flags))

    def kill_processes(self, prefix: str) -> None:
        for name in [name for name in self.processes if name.startswith(prefix)]:
            process = self.processes.pop(name)
            process.kill()
            process.wait()

    def read_last_lines(self, prefix: str) -> list[JsonObject]:
        """Returns the last complete JSON line of each process whose name has `prefix`."""
        paths = [self.directory / f"{name}.out" for name in self.processes]
        texts = [path.read_text() for path in paths if path.name.startswith(prefix)]
        return [json.loads(text.split("\n")[-2]) for text in texts if "\n" in text]

    def wait_for_loads(self, prefix: str) -> list[JsonObject]:
        for name, process in self.processes.items():
            if name.startswith(prefix) and process.wait() != 0:
                raise RuntimeError((self.directory / f"{name}.log").read_text())
        lines = self.read_last_lines(prefix)
        self.kill_processes(prefix)
        return lines

    def get_shard_counter(self, name: str) -> int:
        return sum(line[name] for line in self.read_last_lines("servers"))

    def start_servers(self, copy_rate: float) -> JsonObject:
        """Starts or restarts all servers at once. Returns the seconds until half, 90% and all of
        their shards have the map."""
        self.kill_processes("servers")
        server_count = self.options.server_count // SERVER_PROCESS_COUNT
        for index in range(SERVER_PROCESS_COUNT):
            self.start_load(
                f"servers-{index}",
                "servers",
                first_server=index * server_count,
                server_count=server_count,
                shards_per_server=self.options.shards_per_server,
                shard_port=self.options.base_port + 100,
                copy_rate=copy_rate / self.options.server_count,
                keeps_records="recovery" in self.options.phases,
            )
        shard_count = SERVER_PROCESS_COUNT * server_count * self.options.shards_per_server
        start_time = time.monotonic()
        result: JsonObject = {}
        for name, share in (("p50_seconds", 0.5), ("p90_seconds", 0.9), ("start_seconds", 1)):
            count = share * shard_count
            measure_wait(lambda: self.get_shard_counter("started_count") >= count, 900)
            result[name] = round(time.monotonic() - start_time, 2)
        return result

    def run_json(self, *arguments: object, controller_index: int = 3) -> Any:
        """Runs a command against one controller, or by default all. Returns None on failure."""
        cluster_flag = f"--cluster={self.directory}/client-{controller_index}.toml"
        command = [self.options.binary_directory / "evac", *arguments, "--json", cluster_flag]
        result = subprocess.run(list(map(str, command)), capture_output=True, text=True)
        return json.loads(result.stdout) if result.returncode == 0 else None

    def get_cpu_seconds(self, name: str, is_main_thread_only: bool) -> float:
        return read_cpu_seconds(self.processes[name].pid, is_main_thread_only)

    def get_peak_memory_mib(self, name: str) -> int:
        return read_peak_memory_mib(self.processes[name].pid)

    def fetch_page(self, path: str, body: bytes | None = None) -> bytes:
        """Sends an HTTP request to the first controller."""
        return fetch_url(f"http://{self.make_address(HTTP_PORT_OFFSET)}{path}", body)

    def get_etcd_status(self) -> JsonObject:
        url = f"http://{self.etcd_addresses[0]}/v3/maintenance/status"
        return dict(json.loads(fetch_url(url, b"{}")))

    def get_etcd_size_mib(self) -> int:
        return int(self.get_etcd_status()["dbSize"]) // MIB

    def get_etcd_revision(self) -> int:
        return int(self.get_etcd_status()["header"]["revision"])

    def count_log_lines(self, text: str) -> int:
        paths = self.directory.glob("controller-*.log")
        return sum(path.read_text().count(text) for path in paths)
