#!/usr/bin/python3
"""Flags disks, and records the events and the cluster's status in an output directory."""

import argparse
import random
import subprocess
import time
from pathlib import Path

from commands import append_record, query_evac, run_evac

# One of this many disks is flagged: 400 of 12,000.
STORM_DIVISOR = 30
# The peak is taken to begin once this share of the flagged copies has moved.
PEAK_SHARE = 0.4
PEAK_TIMEOUT = 25
POLL_INTERVAL = 0.2
# Listing 12,000 disks is itself a load on a controller.
DISK_LIST_INTERVAL = 5


def sample_status(output_directory: Path) -> None:
    next_list_time = 0.0
    while True:
        time.sleep(2 * POLL_INTERVAL)
        start_time = time.time()
        try:
            sample = query_evac("status")
            sample |= {"time": start_time, "status_seconds": time.time() - start_time}
            if start_time >= next_list_time:
                next_list_time = start_time + DISK_LIST_INTERVAL
                states = [disk["state"] for disk in query_evac("disk", "list")]
                sample["disk_states"] = {state: states.count(state) for state in set(states)}
        except subprocess.CalledProcessError:
            continue  # The report shows the gap between samples.
        append_record(output_directory / "status.jsonl", sample)


def record_event(output_directory: Path, kind: str, **fields: object) -> None:
    append_record(output_directory / "events.jsonl", {"kind": kind, "time": time.time(), **fields})


def flag_disks(output_directory: Path, seed: int) -> None:
    """Fails the fullest draining disk at the peak, and returns then."""
    disks = query_evac("disk", "list")
    active_disks = [disk for disk in disks if disk["state"] == "active"]
    flagged = random.Random(seed).sample(active_disks, len(disks) // STORM_DIVISOR)
    extent_count = sum(disk["extent_count"] for disk in flagged)
    peak_cutovers = query_evac("status")["cutovers_total"] + PEAK_SHARE * extent_count
    record_event(output_directory, "flag", disk_count=len(flagged), extent_count=extent_count,
                 used_bytes=sum(disk["used_bytes"] for disk in flagged))
    run_evac("sim", "degrade", *(disk["id"] for disk in flagged))
    record_event(output_directory, "flagged")
    deadline = time.time() + PEAK_TIMEOUT
    while query_evac("status")["cutovers_total"] < peak_cutovers and time.time() < deadline:
        time.sleep(POLL_INTERVAL)
    draining = query_evac("disk", "list", "--state=draining")
    victim = max(draining, key=lambda disk: int(disk["extent_count"]))
    record_event(output_directory, "disk_failure", extent_count=victim["extent_count"])
    run_evac("sim", "fail", victim["id"])


def confirm_loss(output_directory: Path, server: str) -> None:
    """Follows the runbook for a lost server, and waits for the end of the repair and the drain."""
    lost_ids = run_evac("disk", "list", f"--server={server}", "--ids").split()
    record_event(output_directory, "loss_confirmed")
    run_evac("disk", "fail", *lost_ids)
    run_evac("disk", "wait", *lost_ids)
    record_event(output_directory, "repaired")
    while query_evac("disk", "list", "--state=draining"):
        time.sleep(1)
    record_event(output_directory, "drained")


def run_command() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("command", choices=["sample", "flag", "confirm"], help="sample runs until it is killed")
    add("--output-directory", type=Path, required=True)
    add("--seed", type=int, default=0, help="selects the disks")
    add("--server", default="storage-0", help="the lost server, for confirm")
    arguments = parser.parse_args()
    if arguments.command == "sample":
        sample_status(arguments.output_directory)
    elif arguments.command == "flag":
        flag_disks(arguments.output_directory, arguments.seed)
    else:
        confirm_loss(arguments.output_directory, arguments.server)


if __name__ == "__main__":
    run_command()
