#!/usr/bin/env -S PYTHONPATH=.:${PYTHONPATH} /usr/bin/python3
"""Runs the operator's steps of a storm. Each one starts a window of report.py.

baseline   changes nothing
continue   changes nothing, and only ends the previous window
drain      drains one disk in 30
fail-disk  kills the fullest draining disk
loss       changes nothing; stop the lost server by other means
repair     confirms the loss of that server, and ends early when its extents are repaired
cancel     returns the drained disks to service, so that a drain can be repeated
"""

import argparse
import json
import time
from collections import Counter
from pathlib import Path

from common import LOST_SERVER, append_record, get_cluster, select_flagged_disks

STEPS = ("baseline", "continue", "drain", "fail-disk", "loss", "repair", "cancel")
# Listing 12,000 disks is itself a load on a controller.
SAMPLE_INTERVAL = 2


def record_sample(output_directory: Path, window: str) -> int:
    """Returns the number of extents on the lost server."""
    status, disks = get_cluster().run_json("status"), get_cluster().list_disks()
    copied_blocks: Counter[str] = Counter()
    for disk in disks:
        copied_blocks[disk["server"]] += disk["copied_block_count"]
    append_record(output_directory / "status.jsonl", {
        "window": window, "time": time.time(), "copied_blocks": copied_blocks,
        **{key: status[key] for key in ("min_copies", "moves_active", "cutovers_total", "leader")},
    })
    return sum(disk["extent_count"] for disk in disks if disk["server"] == LOST_SERVER)


def start_step(step: str) -> None:
    cluster = get_cluster()
    if step in ("drain", "cancel"):
        cluster.run("disk", "drain" if step == "drain" else "undrain", *select_flagged_disks())
    elif step == "fail-disk":
        draining = cluster.run_json("disk", "list", "--state=draining")
        cluster.run("sim", "fail", max(draining, key=lambda disk: int(disk["extent_count"]))["id"])
    elif step == "repair":
        cluster.run("disk", "fail", *cluster.list_disk_ids(LOST_SERVER))


def parse_step(text: str) -> tuple[str, float]:
    step, _, seconds = text.partition(":")
    if step not in STEPS:
        raise argparse.ArgumentTypeError(f"step={step} is not one of {', '.join(STEPS)}")
    return step, float(seconds or 0)


def run_steps() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("steps", nargs="+", type=parse_step, metavar="STEP[:SECONDS]")
    parser.add_argument("--output-directory", type=Path, required=True)
    arguments = parser.parse_args()
    start_time = time.strftime("%FT%TZ", time.gmtime())
    end_time = time.time()
    for index, (step, seconds) in enumerate(arguments.steps):
        window = f"{index}-{step}"
        end_time += seconds
        record_sample(arguments.output_directory, window)
        start_step(step)
        while (remaining_seconds := end_time - time.time()) > 0:
            time.sleep(min(SAMPLE_INTERVAL, remaining_seconds))
            if record_sample(arguments.output_directory, window) == 0 and step == "repair":
                break
    events = [event for event in get_cluster().run_json("events") if event["time"] >= start_time]
    (arguments.output_directory / "events.json").write_text(json.dumps(events))


if __name__ == "__main__":
    run_steps()
