"""What the programs of a benchmark on separate machines share."""

import json
import os
import random
import statistics
from pathlib import Path

from harness.cluster import Cluster, JsonObject

READ_SHARE = 250_000 / 330_000
# One of this many disks is flagged: 400 of 12,000.
STORM_DIVISOR = 30
LOST_SERVER = "storage-1"


def get_cluster() -> Cluster:
    """Finds `evac` through PATH, and the client configuration through EVAC_CLUSTER."""
    cluster = Cluster(Path(os.environ["EVAC_CLUSTER"]), Path("evac"))
    cluster.command_timeout = None
    return cluster


def select_flagged_disks() -> list[str]:
    """Returns the same disks on every machine: one each of storage-2, storage-3 and so on."""
    disks = sorted(get_cluster().list_disks(), key=lambda disk: str(disk["path"]))
    servers = sorted({disk["server"] for disk in disks}, key=lambda name: (len(name), name))[2:]
    generator = random.Random(0)
    return [
        generator.choice([disk["id"] for disk in disks if disk["server"] == server])
        for server in servers[:max(len(disks) // STORM_DIVISOR, 1)]
    ]


def summarize_latencies(values_ms: list[int]) -> JsonObject:
    quantiles = statistics.quantiles(values_ms, n=100, method="inclusive")
    return {"p50": quantiles[49], "p99": quantiles[98], "max": max(values_ms)}


def append_record(path: Path, record: JsonObject) -> None:
    with path.open("a") as file:
        file.write(json.dumps(record, separators=(",", ":")) + "\n")


def read_records(path: Path) -> list[JsonObject]:
    """Ignores an incomplete last line, since the file may still be growing."""
    return [json.loads(line) for line in path.read_text().split("\n")[:-1]]
