"""Runs `evac`, which is found through PATH and selects its cluster through EVAC_CLUSTER."""

import json
import random
import statistics
import subprocess
from pathlib import Path
from typing import Any

JsonObject = dict[str, Any]

BLOCK_SIZE = 64 << 10
READ_SHARE = 250_000 / 330_000
# One of this many disks is flagged: 400 of 12,000.
STORM_DIVISOR = 30
LOST_SERVER = "storage-1"


def run_evac(*arguments: object) -> str:
    command = ["evac", *map(str, arguments)]
    return subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True).stdout


def query_evac(*arguments: object) -> Any:
    return json.loads(run_evac(*arguments, "--json"))


def select_flagged_disks() -> list[str]:
    """Returns the same disks on every machine and at every call."""
    disks = query_evac("disk", "list")
    ids = sorted(disk["id"] for disk in disks if disk["server"] != LOST_SERVER)
    return random.Random(0).sample(ids, max(len(disks) // STORM_DIVISOR, 1))


def summarize_latencies(values_ms: list[int]) -> JsonObject:
    quantiles = statistics.quantiles(values_ms, n=100, method="inclusive")
    return {"p50": quantiles[49], "p99": quantiles[98], "max": max(values_ms)}


def append_record(path: Path, record: JsonObject) -> None:
    with path.open("a") as file:
        file.write(json.dumps(record, separators=(",", ":")) + "\n")


def read_records(path: Path) -> list[JsonObject]:
    """Ignores an incomplete last line, since the file may still be growing."""
    return [json.loads(line) for line in path.read_text().split("\n")[:-1]]
