"""Runs `evac`, which is found through PATH and selects its cluster through EVAC_CLUSTER."""

import json
import statistics
import subprocess
from pathlib import Path
from typing import Any

JsonObject = dict[str, Any]

BLOCK_SIZE = 64 << 10
READ_SHARE = 250_000 / 330_000


def run_evac(*arguments: object) -> str:
    command = ["evac", *map(str, arguments)]
    return subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True).stdout


def query_evac(*arguments: object) -> Any:
    return json.loads(run_evac(*arguments, "--json"))


def summarize_latencies(values_ms: list[int]) -> JsonObject:
    quantiles = statistics.quantiles(values_ms, n=100, method="inclusive")
    return {"p50": quantiles[49], "p99": quantiles[98], "max": max(values_ms)}


def append_record(path: Path, record: JsonObject) -> None:
    with path.open("a") as file:
        file.write(json.dumps(record, separators=(",", ":")) + "\n")


def read_records(path: Path) -> list[JsonObject]:
    """Ignores an incomplete last line, since the file may still be growing."""
    return [json.loads(line) for line in path.read_text().split("\n")[:-1]]
