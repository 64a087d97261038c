#!/usr/bin/env -S PYTHONPATH=.:${PYTHONPATH} /usr/bin/python3
"""Checks that a storm ends without loss while its disks die, hang, return errors and slow down.

Prints its progress as JSON lines, and exits with status 1 if a check fails; see
docs/operations/evacuation.md. """

import argparse
import json
import os
import random
import shutil
import signal
import time
from pathlib import Path

from harness.bench_cluster import BenchCluster
from harness.cluster import JsonObject
from harness.image import START_SECONDS
from harness.polling import wait_until

SERVER_COUNT = 12
DISKS_PER_SERVER = 3
# Each has one extent.
VOLUME_COUNT = 36
VOLUME_NAMES = [f"bench-{index}" for index in range(VOLUME_COUNT)]
OPERATIONS_PER_HEALTHY_DISK = 27.5
POLL_SECONDS = 10
# A fault is the arguments of `evac sim`.
DEATH = "fail"
UNREADABLE_FAULTS = ["hang", "errors --read-rate=1 --write-rate=1"]
READABLE_FAULTS = [
    "slow --latency=100ms", "slow --latency=500ms", "hang --for=7s --every=20s",
    "errors --read-rate=0.2 --write-rate=0.2", "errors --write-rate=1",
]
# The faults that the members of four extents draw from. Other extents get random combinations.
EXTENT_FAULTS = [
    [[DEATH], [DEATH], READABLE_FAULTS],
    [[DEATH], [DEATH], UNREADABLE_FAULTS],
    [UNREADABLE_FAULTS, UNREADABLE_FAULTS, READABLE_FAULTS],
    [READABLE_FAULTS, READABLE_FAULTS, READABLE_FAULTS],
]
START_TIME = time.monotonic()


def log_step(step: str, **fields: object) -> None:
    seconds = round(time.monotonic() - START_TIME)
    print(json.dumps({"seconds": seconds, "step": step, **fields}), flush=True)


def get_extents_by_volume(cluster: BenchCluster) -> dict[str, JsonObject]:
    return {name: cluster.run_json("volume", "extents", name)[0] for name in VOLUME_NAMES}


def plan_faults(extents: list[JsonObject], generator: random.Random) -> list[dict[str, str]]:
    """Returns groups of simultaneous faults, by disk id. No extent loses all of its members."""
    while True:
        groups = [
            {disk_id: generator.choice(options)
             for disk_id, options in zip(extent["disks"], choices)}
            for extent, choices in zip(generator.sample(extents, len(EXTENT_FAULTS)), EXTENT_FAULTS)
        ]
        faults = {disk_id: fault for group in groups for disk_id, fault in group.items()}
        has_loss = any({*map(faults.get, extent["disks"])} == {DEATH} for extent in extents)
        if len(faults) == sum(map(len, groups)) and not has_loss:
            return generator.sample(groups, len(groups))


def wait_for_moves(
    cluster: BenchCluster, faults: dict[str, str], unreadable_ids: set[str], timeout: float
) -> dict[str, JsonObject]:
    """Returns the extents that have no readable source, once all others have left `faults`."""
    remaining: dict[str, JsonObject] = {}

    def have_moves_ended() -> bool:
        nonlocal remaining
        remaining = {name: extent for name, extent in get_extents_by_volume(cluster).items()
                     if extent["moving"] or faults.keys() & extent["disks"]}
        safe_ids = {disk["id"] for disk in cluster.list_disks() if disk["safe_to_pull"]}
        for name in remaining:
            member_ids = cluster.run_json("volume", "extents", name)[0]["disks"]
            assert safe_ids.isdisjoint(member_ids), f"{safe_ids=} include one of {member_ids=}"
        status = cluster.get_status()
        keys = "min_copies", "blocks_moved_total", "extents_blocked", "blocked_reason"
        log_step("progress", remaining_count=len(remaining), **{key: status[key] for key in keys})
        return all(unreadable_ids.issuperset(extent["disks"]) for extent in remaining.values())

    wait_until(have_moves_ended, "the moves with a readable source", timeout, POLL_SECONDS)
    return remaining


def run_storm(cluster: BenchCluster, groups: list[dict[str, str]], timeout: float) -> None:
    faults = {disk_id: fault for group in groups for disk_id, fault in group.items()}
    cluster.run_json("disk", "drain", *faults)
    log_step("flagged")
    for group in groups:
        time.sleep(POLL_SECONDS)
        for disk_id, fault in group.items():
            cluster.run_json("sim", *fault.split(), disk_id)
        log_step("injected", faults=group)
    unreadable_ids = {disk_id for disk_id, fault in faults.items() if fault not in READABLE_FAULTS}
    blocked_extents = wait_for_moves(cluster, faults, unreadable_ids, timeout)
    assert blocked_extents, "every extent has moved, although one had no readable source"
    wait_until(lambda: int(cluster.get_status()["extents_blocked"]) == len(blocked_extents),
               f"extents_blocked={len(blocked_extents)}", interval=1)
    status = cluster.get_status()
    log_step("blocked", extents=blocked_extents, checks=status["checks"])
    assert status["blocked_reason"] and status["health"] == "critical", f"{status=}"

    surviving_ids = [disk_id for disk_id, fault in faults.items() if fault != DEATH]
    cluster.run_json("sim", "heal", *unreadable_ids.intersection(surviving_ids))
    wait_for_moves(cluster, faults, set(), timeout)
    wait_until(lambda: all(cluster.get_disk(disk_id)["safe_to_pull"] for disk_id in faults),
               "safe_to_pull of every flagged disk", interval=1)
    cluster.run_json("sim", "fail", *surviving_ids)
    log_step("drained")


def destroy_two_servers(cluster: BenchCluster, generator: random.Random) -> None:
    """The servers share an extent."""
    disks = cluster.get_disks_by_id()
    extent = generator.choice(list(get_extents_by_volume(cluster).values()))
    names = [disks[disk_id]["server"] for disk_id in extent["disks"][:2]]
    processes = [cluster.get_process(name) for name in names]
    for process in processes:
        os.kill(process["pid"], signal.SIGKILL)
    disk_ids = [disk_id for disk_id, disk in disks.items() if disk["server"] in names]
    for disk_id in disk_ids:
        cluster.wait_for_disk_state(disk_id, "offline", "failed")
    for process in processes:
        shutil.rmtree(process["data_directory"])
    cluster.run_json("disk", "fail", *disk_ids)
    log_step("destroyed", servers=names)


def check_drains(cluster: BenchCluster, generator: random.Random, timeout: float) -> None:
    flags = {"volume_count": VOLUME_COUNT, "state": cluster.directory / "state.json", "threads": 2}
    scan_flags = flags | {"request_size": "1MiB", "queue_depth": 1, "quiet": True}
    cluster.run_json("sim", "timing", "off")
    cluster.run_json("settings", "set", rebalancing="off")
    time.sleep(START_SECONDS)
    for name in VOLUME_NAMES:
        cluster.run_json("volume", "create", name, size="1GiB", stripe_width=1)
    cluster.run_json("bench", mode="prefill", scatter=True, **scan_flags)
    cluster.wait_until_replicated()
    cluster.run_json("sim", "timing", "on")
    groups = plan_faults(list(get_extents_by_volume(cluster).values()), generator)
    healthy_count = SERVER_COUNT * DISKS_PER_SERVER - sum(map(len, groups))
    with cluster.start_load(rate=OPERATIONS_PER_HEALTHY_DISK * healthy_count, queue_depth=16,
                            via="nbd", trace=cluster.directory / "trace.csv", **flags):
        run_storm(cluster, groups, timeout)
    cluster.run_json("sim", "timing", "off")
    log_step("fsck", report=cluster.run_json("fsck"))
    destroy_two_servers(cluster, generator)
    cluster.wait_until_replicated()
    cluster.run_json("bench", mode="verify", **scan_flags)
    log_step("verified")


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add = parser.add_argument
    add("--binary", type=Path, default=Path("build/bin/evac"), help="binary under test")
    add("--directory", type=Path, default=Path("/dev/shm/evac-drains"),
        help="a new directory, which keeps the cluster's logs and the trace of the requests")
    add("--base-port", type=int, default=7400, help="first of 500 ports")
    add("--seed", type=int, default=1, help="of the faults; placement differs in each run")
    add("--timeout", type=float, default=3600, help="for the moves, in seconds")
    arguments = parser.parse_args()
    arguments.directory.mkdir(parents=True)
    cluster = BenchCluster(arguments.binary, arguments.directory)
    with cluster.start_processes(
        servers=SERVER_COUNT, disks_per_server=DISKS_PER_SERVER, threads=1, disk_model="nearline",
        compact_disks=True, disk_size="16GiB", extent_size="1GiB", grace_period="10m",
        base_port=arguments.base_port,
    ):
        check_drains(cluster, random.Random(arguments.seed), arguments.timeout)


if __name__ == "__main__":
    main()
