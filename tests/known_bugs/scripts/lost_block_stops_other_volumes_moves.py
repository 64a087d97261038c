"""One lost block must not stop the class change of another volume on the same disks.

--control damages only two copies of the block, which are then repaired.
"""

from evacuation_harness import (Cluster, IS_CONTROL, log_message, make_block, require_condition,
                                run_scenario, wait_until)


def run_class_change():
    with Cluster(
        servers=3,
        disks_per_server=1,
        ssd_disks_per_server=1,
        disk_model="hdd",
        plaintext_disks=True,
    ) as cluster:
        damaged = cluster.create_volume("damaged", 1, "--class", "hdd")
        require_condition(damaged.write_blocks(0), "the block is written")
        for disk in cluster.get_disks(kind="hdd")[:2 if IS_CONTROL else 3]:
            with open(disk["path"], "r+b") as disk_file:
                offset = disk_file.read().find(make_block(0, 1)[:256])
                require_condition(offset > 0, "the block is on the disk")
                disk_file.seek(offset + 8192)
                disk_file.write(b"\xff" * 512)
        volume = cluster.create_volume("index", 8, "--class", "hdd")
        require_condition(volume.write_all(), "the volume is filled")
        log_message(cluster.run_command("fsck", check=False).stdout)
        cluster.run_command("volume", "set-class", "index", "ssd")

        def count_copies():
            return sum(disk["extent_count"] for disk in cluster.get_disks(kind="ssd"))

        has_moved = wait_until(lambda: count_copies() == 24, 40)
        return (
            has_moved,
            f"has_moved={has_moved} copies_on_ssds={count_copies()} {cluster.get_status()}",
        )


run_scenario(run_class_change)
