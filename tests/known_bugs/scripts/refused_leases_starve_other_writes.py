"""A write whose three disks have room must not get ENOSPC because of another client's refused
writes.

Volume `blocked` lies on one full disk and two nearly full ones, and its client keeps sending writes
that get ENOSPC. Volume `other` shares those two disks, which have 16 MiB left. --control leaves
that client out.
"""

import threading
import time

import nbd

from evacuation_harness import (Cluster, IS_CONTROL, MIB, log_message, require_condition,
                                run_scenario)


def send_refused_writes(handle, stop_event):
    buffer = nbd.Buffer.from_bytearray(bytearray(b"\x5a" * MIB))
    count = 0
    while not stop_event.is_set():
        count += 1
        handle.aio_pwrite(buffer, (56 + count % 64) * MIB, completion=lambda error: 1)
        while handle.aio_in_flight() >= 24:
            handle.poll(-1)


def run_writes():
    with Cluster(servers=4, disks_per_server=1, extent_size="1MiB") as cluster:
        cluster.run_command("settings", "set", "--rebalancing", "off")
        cluster.run_command("evacuation", "pause")
        disk_ids = [cluster.get_disk_ids(server=f"storage-{index}")[0] for index in range(4)]
        large_ids = [cluster.add_disk(f"storage-{index}", "--size", "84MiB") for index in (1, 2)]
        cluster.run_command("disk", "drain", *disk_ids[1:])
        time.sleep(1)
        blocked = cluster.create_volume(
            "blocked", 128, "--extent-size", "128MiB", "--stripe-width", 1
        )
        require_condition(
            all(blocked.write_blocks(index * 16, 16) for index in range(56)),
            "the first disk is filled",
        )
        blocked.writer.close_connection()
        cluster.run_command("disk", "undrain", disk_ids[3])
        time.sleep(1)
        other = cluster.create_volume("other", 8, "--extent-size", "8MiB", "--stripe-width", 1)
        require_condition(
            set(cluster.get_extents("other")[0]["disks"]) == {disk_ids[3], *large_ids},
            "`other` avoids the full disk",
        )
        cluster.run_command("disk", "remove", *disk_ids[1:3])
        stop_event = threading.Event()
        thread = threading.Thread(
            target=send_refused_writes, args=(cluster.connect_nbd("blocked"), stop_event)
        )
        if not IS_CONTROL:
            thread.start()
        time.sleep(2)
        log_message(cluster.format_disks(), cluster.get_extents("blocked"))
        other.write_all()
        disks = cluster.format_disks()
        stop_event.set()
        if not IS_CONTROL:
            thread.join()
        return not other.errors, f"{other.format_counts()} {other.errors[:1]} disks: {disks}"


run_scenario(run_writes)
