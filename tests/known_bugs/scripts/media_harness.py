"""Extends engine_harness.py."""

import os
import struct

import nbd
from engine_harness import BLOCK_SIZE, Cluster

SCRIPT_DIRECTORY = os.path.dirname(os.path.abspath(__file__))


def require_condition(is_met, description):
    if not is_met:
        raise RuntimeError(f"precondition not met: {description}")


def make_cluster(server_count, *options, disk_size="64MiB", disks_per_server=1, gateway_count=1):
    return Cluster(
        "--servers",
        server_count,
        "--disks-per-server",
        disks_per_server,
        "--disk-size",
        disk_size,
        "--gateways",
        gateway_count,
        "--threads",
        1,
        *options,
    )


def get_disk_ids(cluster):
    return [disk["id"] for disk in cluster.get_disks()]


def get_disk(cluster, disk_id):
    return next(disk for disk in cluster.get_disks() if disk["id"] == disk_id)


def read_version(handle, index):
    try:
        return struct.unpack_from("<QQ", handle.pread(BLOCK_SIZE, index * BLOCK_SIZE))[1]
    except nbd.Error:
        return "error"
