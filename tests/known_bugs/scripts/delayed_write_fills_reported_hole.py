"""A closed connection's delayed write fills a hole that the owner has seen in block status.

--control reads the block instead.
"""

import time

import nbd

from fault_cluster import BLOCK_SIZE, Cluster, IS_CONTROL, read_data, run_case, write_data


def is_hole(handle):
    if IS_CONTROL:
        return read_data(handle, BLOCK_SIZE, 0) == bytes(BLOCK_SIZE)
    entries = []
    handle.block_status(BLOCK_SIZE, 0, lambda context, offset, found, error: entries.extend(found))
    return bool(entries[1] & nbd.STATE_HOLE)


def check_hole():
    with Cluster("--gateways", 2, "--servers", 4, "--disk-size", "64MiB") as cluster:
        cluster.run_command("volume", "create", "scans", "--size", "1MiB", "--stripe-width", 1)
        failing = cluster.connect_volume("scans", 0)
        assert write_data(failing, b"A" * BLOCK_SIZE, BLOCK_SIZE) == "ok"
        cluster.set_rules(
            "cut", cluster.make_rules(["gateway-0"], cluster.list_names("storage"), is_two_way=True)
        )
        assert write_data(failing, b"B" * BLOCK_SIZE, 0, 0.2) == "pending"
        del failing
        reading = nbd.NBD()
        reading.add_meta_context(nbd.CONTEXT_BASE_ALLOCATION)
        reading.connect_uri(cluster.run_command(
            "volume", "uri", "scans", "--gateway", 1).stdout.strip())
        was_hole = is_hole(reading)
        cluster.set_rules("cut")
        time.sleep(3)
        status = write_data(reading, b"C" * BLOCK_SIZE, BLOCK_SIZE)
        value = read_data(reading, BLOCK_SIZE, 0)[:1]
    return not was_hole or status != "ok" or value == b"\0", f"{was_hole=} {status=} {value=}"


run_case(check_hole)
