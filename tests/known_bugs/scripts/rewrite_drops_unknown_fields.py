"""Map records must keep unknown tagged fields through a rewrite.

The script adds a tagged field, as a later release would, to the settings, an extent page, a disk
and a volume. Trigger: commands rewrite those records. With --control, no command runs.
"""

import base64
import json
import struct
import time

from recovery_harness import Cluster, IS_CONTROL, run_scenario

MARKER = b"later-field"


def read_value(cluster, key):
    return base64.b64decode(
        json.loads(cluster.run_etcdctl("get", key, "-w", "json").stdout)["kvs"][0]["value"]
    )


def add_tagged_field(value):
    """Adds field 60 to structure 0; see docs/map-format.md and docs/wire-format.md."""
    if value[0] == 1:
        value = b"\2" + struct.pack("<I", len(value) - 1) + value[1:]
    return value + bytes([0, 60, len(MARKER)]) + MARKER


def check_fields():
    with Cluster(servers=4) as cluster:
        cluster.create_filled_volume("scans", 16, 1)
        disk_id = cluster.get_json("volume", "locate", "scans", "--block", 0)["disks"][0]
        keys = [
            "evac/map/" + key
            for key in (
                "settings",
                "extents/00000001/00000000",
                "volumes/00000001",
                f"disks/{int(disk_id[5:]):08x}",
            )
        ]
        for key in keys:
            assert (
                cluster.run_etcdctl(
                    "put", key, input_bytes=add_tagged_field(read_value(cluster, key))
                ).returncode
                == 0
            )
        time.sleep(1)
        if not IS_CONTROL:
            cluster.run_command("settings", "set", "--latency-ratio", 2)
            cluster.run_command("volume", "rename", "scans", "renamed")
            cluster.run_command("disk", "drain", disk_id, "--wait")
        dropped = [key for key in keys if MARKER not in read_value(cluster, key)]
        return not dropped, f"records that lost the unknown field: {dropped}"


run_scenario(check_fields)
