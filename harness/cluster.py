"""A cluster that is driven through the command line."""

import json
import subprocess
from pathlib import Path
from typing import Any

from harness import programs
from harness.polling import DEFAULT_TIMEOUT, wait_until
from harness.programs import COMMAND_TIMEOUT, format_flags, run_program

KIB = 1 << 10
MIB = 1 << 20
GIB = 1 << 30
BLOCK_SIZE = 64 * KIB

JsonObject = dict[str, Any]


class Cluster:
    """`path` is a local cluster's directory or a client configuration file."""

    command_timeout: float | None = COMMAND_TIMEOUT

    def __init__(self, path: Path, binary: Path | None = None) -> None:
        self.path = path
        self._binary = binary

    @property
    def binary(self) -> Path:
        """The default is read at each use, because the upgrade tests replace it."""
        return self._binary or programs.EVAC_BINARY

    def make_command(self, *arguments: object, **flags: object) -> list[str]:
        options = format_flags(cluster=self.path, **flags)
        return [str(self.binary), *map(str, arguments), *options]

    def run(
        self, *arguments: object, expected_status: int | None = 0, timeout: float | None = None
    ) -> subprocess.CompletedProcess[str]:
        """Runs `evac ARGUMENTS` with EVAC_CLUSTER set, and asserts its exit status."""
        return run_program(
            self.binary,
            *arguments,
            expected_status=expected_status,
            timeout=timeout or self.command_timeout,
            environment={"EVAC_CLUSTER": str(self.path)},
        )

    def run_json(self, *arguments: object, **flags: Any) -> Any:
        """`flags` are those of the command, except for `expected_status` of `run`."""
        expected_status = flags.pop("expected_status", 0)
        options = format_flags(json=True, **flags)
        return json.loads(self.run(*arguments, *options, expected_status=expected_status).stdout)

    def get_status(self) -> JsonObject:
        return dict(self.run_json("status"))

    def find_healthy_status(self) -> JsonObject | None:
        """Returns the status if it has health=ok and no active move; tolerates a map outage."""
        result = self.run("status", "--json", expected_status=None)
        status = json.loads(result.stdout) if result.returncode == 0 else {}
        is_healthy = (status.get("health"), status.get("moves_active")) == ("ok", 0)
        return status if is_healthy else None

    def wait_until_healthy(self, timeout: float = DEFAULT_TIMEOUT) -> JsonObject:
        return wait_until(self.find_healthy_status, "health=ok and moves_active=0", timeout)

    def list_disks(self) -> list[JsonObject]:
        return list(self.run_json("disk", "list"))

    def get_disks_by_id(self) -> dict[str, JsonObject]:
        return {disk["id"]: disk for disk in self.list_disks()}

    def get_disk(self, disk_id: str) -> JsonObject:
        return self.get_disks_by_id()[disk_id]

    def list_disk_ids(self, server: str | None = None) -> list[str]:
        return [disk["id"] for disk in self.list_disks() if server in (None, disk["server"])]

    def wait_for_disk_state(self, disk_id: str, *states: str) -> None:
        wait_until(
            lambda: self.get_disk(disk_id)["state"] in states, f"disk {disk_id} in states={states}"
        )

    def get_uri(self, volume: str, gateway: int = 0) -> str:
        return self.run("volume", "uri", volume, "--gateway", gateway).stdout.strip()

    def locate_block(self, volume: str, block_index: int) -> JsonObject:
        return dict(self.run_json("volume", "locate", volume, "--block", block_index))

    def list_processes(self, role: str | None = None) -> list[JsonObject]:
        return [row for row in self.run_json("cluster", "ps") if role in (None, row["role"])]

    def list_process_names(self, role: str | None = None) -> list[str]:
        return [process["name"] for process in self.list_processes(role)]

    def get_processes_by_name(self) -> dict[str, JsonObject]:
        return {process["name"]: process for process in self.list_processes()}

    def get_process(self, name: str) -> JsonObject:
        return self.get_processes_by_name()[name]
