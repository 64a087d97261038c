"""`disk remove` prints `Erased` for a compact disk, whose file still holds all of its plaintext.

Usage: compact_disk_not_erased.py [--control]   (--control uses --plaintext-disks instead of
    --compact-disks)
"""


from cluster_harness import Cluster, IS_CONTROL, MIB, run_case

MARKER = b"PATIENT-RECORD-1"


def run_test():
    with Cluster(**{"plaintext_disks" if IS_CONTROL else "compact_disks": True}) as cluster:
        cluster.run_command("volume", "create", "scans", "--size", "8MiB")
        cluster.connect_volume("scans").pwrite(MARKER * (8 * MIB // len(MARKER)), 0)
        path = cluster.get_disks()["disk-1"]["path"]
        cluster.run_command("disk", "drain", "disk-1", "--wait")
        result = cluster.get_json("disk", "remove", "disk-1")
        cluster.run_command("cluster", "down")
        with open(path, "rb") as file:
            remaining_bytes = file.read().count(MARKER) * len(MARKER)
        return (
            not (result["erased"] and remaining_bytes),
            f"{result}; remaining_bytes={remaining_bytes}",
        )


run_case(run_test)
