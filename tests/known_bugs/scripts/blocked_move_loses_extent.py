"""One unreadable block must not cost its whole extent when the draining disks die.

Usage: blocked_move_loses_extent.py [--control] [--mode survivor|batch] [--accept-loss]
  survivor: two disks die. The third is slow and has one corrupt block. It dies 25 s later.
  batch:    one block is corrupt on three draining disks, which die 25 s later.
  flagged, sector: the survivor is flagged, or has a bad sector, and is not slow. Both pass.
With --control, no block is corrupt. --accept-loss finally runs `volume accept-loss`.
"""

import collections
import sys
import time

import engine_harness as harness

BLOCK_COUNT = 64
CORRUPT_INDEX = 5


def count_results(cluster):
    indexes = [index for index in range(BLOCK_COUNT) if index != CORRUPT_INDEX]
    blocks = harness.read_blocks(cluster.connect_volume("scans"), indexes)
    return dict(
        collections.Counter(
            (
                "correct"
                if block == harness.make_block(index, 1)
                else "error" if block is None else "wrong"
            )
            for index, block in blocks.items()
        )
    )


def run_drain():
    mode = harness.get_option("--mode", "survivor")
    is_batch = mode == "batch"
    with harness.Cluster(
        "--servers",
        6,
        "--disks-per-server",
        1,
        "--disk-size",
        "64MiB",
        "--gateways",
        1,
        "--threads",
        1,
        "--plaintext-disks",
    ) as cluster:
        cluster.set_gateway_timeout("3s")
        harness.wait_until(cluster.is_healthy, 30)
        cluster.run_command("settings", "set", "--rebalancing", "off")
        disks = cluster.get_disks()
        ids = [disk["id"] for disk in disks]
        cluster.run_command("disk", "drain", *ids[3:], "--wait")
        cluster.run_command("volume", "create", "scans", "--size", "4MiB", "--stripe-width", 1)
        cluster.run_command("disk", "undrain", *ids[3:])
        handle = cluster.connect_volume("scans")
        assert not any(harness.write_blocks(handle, range(BLOCK_COUNT), 1, 8).values())
        time.sleep(2)
        block = harness.make_block(CORRUPT_INDEX, 1)
        for disk in [] if harness.IS_CONTROL else disks[: 3 if is_batch else 1]:
            offset = harness.find_data_offsets(disk["path"], block)[0]
            if mode == "sector":
                cluster.run_command("sim", "bad-sectors", disk["id"], "--offset", offset)
            else:
                harness.flip_bit(disk["path"], offset + 99)
        if is_batch:
            cluster.run_command("disk", "drain", *ids[:3])
        else:
            if mode == "survivor":
                cluster.run_command("sim", "slow", ids[0], "--latency", "300ms")
            if mode == "flagged":
                cluster.run_command("evacuation", "pause")
                cluster.run_command("disk", "drain", ids[0])
            time.sleep(5)
            cluster.run_command("sim", "fail", *ids[1:3])
            cluster.run_command("evacuation", "resume")
        time.sleep(25)
        harness.log_message(count_results(cluster), cluster.get_status())
        cluster.run_command("sim", "fail", *ids[: 3 if is_batch else 1])
        time.sleep(12)
        results = count_results(cluster)
        used = [disk["used_bytes"] // harness.BLOCK_SIZE for disk in cluster.get_disks()[3:]]
        message = f"results={results} blocks_on_targets={used} status={cluster.get_status()}"
        if "--accept-loss" in sys.argv:
            harness.log_message(cluster.run_command("status", check=False).stdout)
            result = cluster.run_command("volume", "accept-loss", "scans", check=False)
            harness.log_message(result.returncode, result.stdout, result.stderr)
            time.sleep(5)
            message += f" after_accept_loss={count_results(cluster)} {cluster.get_status()}"
        return results == {"correct": BLOCK_COUNT - 1}, message


harness.run_scenario(run_drain)
