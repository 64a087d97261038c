"""What the programs of a benchmark on separate machines share."""

import json
import os
from pathlib import Path

from harness.cluster import Cluster, JsonObject

READ_SHARE = 250_000 / 330_000
# One of this many disks is flagged: 400 of 12,000.
STORM_DIVISOR = 30
LOST_RACK = "rack-1"


def get_cluster() -> Cluster:
    """Finds `evac` through PATH, and the client configuration through EVAC_CLUSTER."""
    cluster = Cluster(Path(os.environ["EVAC_CLUSTER"]), Path("evac"))
    cluster.command_timeout = None
    return cluster


def is_flagged(disk_id: str, storm_index: int) -> bool:
    """Depends on the id alone, so that no load generator needs the list of all disks."""
    return int(disk_id.removeprefix("disk-")) % STORM_DIVISOR == storm_index


def append_record(path: Path, record: JsonObject) -> None:
    with path.open("a") as file:
        file.write(json.dumps(record, separators=(",", ":")) + "\n")


def read_records(path: Path) -> list[JsonObject]:
    """Ignores an incomplete last line, since the file may still be growing."""
    return [json.loads(line) for line in path.read_text().split("\n")[:-1]]
