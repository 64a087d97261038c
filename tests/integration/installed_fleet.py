"""A cluster that is installed as docs/operations/installation.md says, with a loopback address and
a root directory for each machine. The test takes the part of systemd."""

import contextlib
import shutil
import subprocess
import tomllib
from collections.abc import Iterator
from pathlib import Path

from harness.cluster import MIB
from harness.local_cluster import SANITIZER_REPORT, LocalCluster
from harness.polling import wait_until
from harness.port_ranges import claim_port_range
from harness.programs import run_evac
from rpc_connection import is_listening

MACHINE_ROLES = {
    "server-1": "storage etcd controller",
    "server-2": "storage etcd controller",
    "server-3": "storage etcd controller",
    "server-4": "storage",
    "spare-5": "gateway",
    "spare-6": "gateway",
}


def get_host(machine: str) -> str:
    return f"127.0.0.1{machine[-1]}"


def format_inventory(machine_roles: dict[str, str]) -> str:
    return "name,address,rack,roles\n" + "".join(
        f"{name},{get_host(name)},rack-{name[-1]},{roles}\n"
        for name, roles in machine_roles.items()
    )


def create_blank_file(path: Path, size: int = 64 * MIB) -> Path:
    with path.open("wb") as file:
        file.truncate(size)
    return path


class InstalledFleet(LocalCluster):
    def __init__(self, directory: Path, base_port: int) -> None:
        super().__init__(directory, base_port)
        self.pki = directory / "pki"
        self.path = self.pki / "admin"
        self.machine_roles = dict(MACHINE_ROLES)
        self.processes: dict[tuple[str, str], subprocess.Popen[bytes]] = {}

    def prepare_bundles(self) -> None:
        inventory = self.directory / "inventory.csv"
        inventory.write_text(format_inventory(self.machine_roles))
        run_evac("fleet", "prepare", inventory, "--directory", self.pki,
                 "--extent-size", "1MiB", "--base-port", self.base_port)

    def install_bundle(self, machine: str) -> None:
        root = self.directory / machine
        options: list[object] = []
        if not root.exists():
            root.mkdir()
            options = ["--device", *(create_blank_file(root / name) for name in ("a", "b"))]
        run_evac("setup", self.pki / f"bundles/{machine}.json", "--root", root, "--yes", *options)

    def start_roles(self, machine: str, *roles: str) -> None:
        """Starts `roles`, or all of the machine, and waits until they listen."""
        for role in roles or self.machine_roles[machine].split():
            path = self.directory / machine / f"etc/evacstore/{role}.toml"
            with (self.directory / f"{machine}-{role}.log").open("a") as log:
                self.processes[machine, role] = subprocess.Popen(
                    [self.binary, "run", path], stdout=log, stderr=log
                )
            if address := tomllib.loads(path.read_text()).get("listen"):
                wait_until(lambda: is_listening(address), f"a listener at {address}", interval=0.02)

    def stop_roles(self, machine: str, *roles: str) -> None:
        for role in roles or [role for name, role in self.processes if name == machine]:
            process = self.processes.pop((machine, role))
            status = process.poll()
            process.kill()
            process.wait()
            assert status is None, f"{role} of {machine} had exited with {status=}"

    def update_machine(self, machine: str) -> None:
        """Installs the present bundle and restarts the machine, as the runbook says."""
        is_server = "storage" in self.machine_roles[machine]
        if is_server:
            self.run("maintenance", "start", "--server", machine, "--wait")
        self.install_bundle(machine)
        self.stop_roles(machine)
        self.start_roles(machine)
        if is_server:
            self.run("maintenance", "end", "--server", machine)


def count_ready_controllers(fleet: InstalledFleet) -> int:
    """`maintenance check` asks every controller, and lists those that answer."""
    flags = [f"--rack={disk['rack']}" for disk in fleet.list_disks()]
    output = fleet.run("maintenance", "check", *set(flags), expected_status=None).stdout
    return output.count(", the controller")


@contextlib.contextmanager
def install_fleet(parent_directory: Path) -> Iterator[InstalledFleet]:
    with claim_port_range() as base_port:
        fleet = InstalledFleet(parent_directory / "fleet", base_port)
        fleet.directory.mkdir()
        try:
            fleet.prepare_bundles()
            for machine in fleet.machine_roles:
                fleet.install_bundle(machine)
                fleet.start_roles(machine)
            wait_until(
                lambda: fleet.run("disk", "list", expected_status=None).stdout.count("active") == 8,
                "8 active disks",
            )
            wait_until(lambda: count_ready_controllers(fleet) == 3, "3 ready controllers")
            yield fleet
            for machine in fleet.machine_roles:
                fleet.stop_roles(machine)
            assert not SANITIZER_REPORT.search("".join(fleet.read_logs().values()))
        except AssertionError:
            print(fleet.format_log_tails())
            raise
        finally:
            for process in fleet.processes.values():
                process.kill()
                process.wait()
            for machine in fleet.machine_roles:
                shutil.rmtree(fleet.directory / machine, ignore_errors=True)
