"""Runs `evac`, which is found through PATH and selects its cluster through EVAC_CLUSTER."""

import json
import subprocess
from pathlib import Path
from typing import Any

JsonObject = dict[str, Any]


def run_evac(*arguments: object) -> str:
    command = ["evac", *map(str, arguments)]
    return subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True).stdout


def query_evac(*arguments: object) -> Any:
    return json.loads(run_evac(*arguments, "--json"))


def append_record(path: Path, record: JsonObject) -> None:
    with path.open("a") as file:
        file.write(json.dumps(record, separators=(",", ":")) + "\n")


def read_records(path: Path) -> list[JsonObject]:
    """Ignores an incomplete last line, since the file may still be growing."""
    return [json.loads(line) for line in path.read_text().split("\n")[:-1]]
