#!/usr/bin/env -S PYTHONPATH=.:${PYTHONPATH} /usr/bin/python3
"""Runs the operator's steps of a storm. Each one starts a window of report.py.

baseline  changes nothing
drain     drains one disk in 30, and ends early when they are empty
continue  changes nothing, and ends early likewise; use it after stopping the servers of rack-1
repair    confirms the loss of rack-1, and ends early when its disks are empty too
cancel    returns the drained disks to service, so that a drain can be repeated
"""

import argparse
import json
import time
from pathlib import Path
from typing import Any

from common import LOST_RACK, append_record, get_cluster, is_flagged
from harness.cluster import JsonObject

STEPS = ("baseline", "drain", "continue", "repair", "cancel")
STATUS_KEYS = ("min_copies", "moves_active", "cutovers_total", "leader")
ATTEMPT_COUNT = 6


def query_cluster(*arguments: str) -> Any:
    """Repeats the command, because overloaded controllers can exceed its timeout."""
    for _ in range(ATTEMPT_COUNT - 1):
        result = get_cluster().run(*arguments, "--json", expected_status=None)
        if result.returncode == 0:
            return json.loads(result.stdout)
    return get_cluster().run_json(*arguments)


def record_sample(arguments: argparse.Namespace, window: str) -> JsonObject:
    status, disks = query_cluster("status"), query_cluster("disk", "list")
    flagged = [disk for disk in disks if is_flagged(disk["id"], arguments.storm_index)]
    sample = {
        "window": window, "time": time.time(), "disk_count": len(disks),
        "copied_block_count": sum(disk["copied_block_count"] for disk in disks),
        "flagged_bytes": sum(disk["used_bytes"] for disk in flagged),
        "flagged_extent_counts": [disk["extent_count"] for disk in flagged],
        "lost_extent_count": sum(
            disk["extent_count"] for disk in disks if disk["rack"] == LOST_RACK
        ),
    } | {key: status[key] for key in STATUS_KEYS}
    append_record(arguments.output_directory / "status.jsonl", sample)
    return sample


def is_step_complete(step: str, sample: JsonObject) -> bool:
    if step in ("baseline", "cancel") or any(sample["flagged_extent_counts"]):
        return False
    return step != "repair" or sample["lost_extent_count"] == 0


def parse_step(text: str) -> tuple[str, float]:
    step, _, seconds = text.partition(":")
    if step not in STEPS:
        raise argparse.ArgumentTypeError(f"step={step} is not one of {', '.join(STEPS)}")
    return step, float(seconds or 0)


def run_steps() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("steps", nargs="+", type=parse_step, metavar="STEP[:SECONDS]")
    add("--output-directory", type=Path, required=True, help="a later call appends to its files")
    add("--storm-index", type=int, default=0, help="which thirtieth of the disks, from 0 to 29")
    add("--sample-interval", type=float, default=1, help="seconds; a sample lists all disks")
    arguments = parser.parse_args()
    disks = query_cluster("disk", "list")
    flagged_ids = [disk["id"] for disk in disks if is_flagged(disk["id"], arguments.storm_index)]
    commands = {
        "drain": ["drain", *flagged_ids], "cancel": ["undrain", *flagged_ids],
        "repair": ["fail", *(disk["id"] for disk in disks if disk["rack"] == LOST_RACK)],
    }
    for index, (step, seconds) in enumerate(arguments.steps):
        window = f"{step}-{index}"
        sample = record_sample(arguments, window)
        end_time = sample["time"] + seconds
        if step in commands:
            get_cluster().run("disk", *commands[step])
        while time.time() < end_time and not is_step_complete(step, sample):
            time.sleep(arguments.sample_interval)
            sample = record_sample(arguments, window)
    (arguments.output_directory / "events.json").write_text(json.dumps(query_cluster("events")))


if __name__ == "__main__":
    run_steps()
