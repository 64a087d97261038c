"""The target of a drain loses sectors of blocks that it has read back early, well before the
cutover.

The cutover then frees the intact copy, and `min_copies` says 3. The drained disk and the two other
members are destroyed, and the volume is read. --control damages nothing.
"""

import time

from evacuation_harness import Cluster, IS_CONTROL, MIB, require_condition, run_scenario, wait_until


def run_drain():
    with Cluster(
        servers=4,
        disks_per_server=1,
        disk_size="512MiB",
        extent_size="256MiB",
        plaintext_disks=True,
    ) as cluster:
        volume = cluster.create_volume("scans", 256, "--stripe-width", 1, io_timeout=8)
        require_condition(volume.write_all(), "the volume is filled")
        member_ids = cluster.get_extents("scans")[0]["disks"]
        target = next(disk for disk in cluster.get_disks() if disk["id"] not in member_ids)
        cluster.run_command("sim", "slow", *member_ids, "--latency", "30ms")
        cluster.run_command("disk", "drain", member_ids[0])
        require_condition(
            wait_until(lambda: cluster.get_disk(target["id"])["used_bytes"] >= 150 * MIB, 90, 0.02),
            "the copy advances",
        )
        with open(target["path"], "r+b") as disk_file:
            offset = disk_file.read(160 * MIB).find((1).to_bytes(8, "little") * 8)
            require_condition(offset > 0, "block 0 is on the target")
            if not IS_CONTROL:
                disk_file.seek(offset + 8192)
                disk_file.write(b"\xff" * 512)
        require_condition(
            cluster.get_disk(target["id"])["used_bytes"] < 250 * MIB, "the copy is still running"
        )
        require_condition(
            wait_until(lambda: cluster.is_drained(member_ids[0]), 90), "the drain ends"
        )
        time.sleep(1)
        status = cluster.get_status()
        require_condition(status["min_copies"] == 3, "min_copies=3")
        cluster.run_command("sim", "fail", *member_ids)
        for index in range(4):
            cluster.add_disk(f"storage-{index}")
        wait_until(
            lambda: target["id"] in (disk_ids := cluster.get_extents("scans")[0]["disks"])
            and not set(disk_ids) & set(member_ids),
            40,
        )
        return (
            volume.verify_all(),
            f"{volume.format_counts()} {volume.errors[:1]} status before the loss: {status}",
        )


run_scenario(run_drain)
