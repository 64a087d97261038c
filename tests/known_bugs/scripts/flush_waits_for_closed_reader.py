"""The owner's FLUSH hangs behind a READ of another, closed connection from the same host.

That READ is for an unavailable extent, which the owner does not use. --control omits its DISC.
"""
import time

from fault_cluster import (
    MIB, Cluster, IS_CONTROL, read_data, run_case, wait_for_command, write_data,
)


def check_flush():
    with Cluster("--gateways", 1, "--servers", 9, "--racks", 9, "--disks-per-server", 1,
                 "--disk-size", "64MiB", "--extent-size", "1MiB") as cluster:
        cluster.run_command("volume", "create", "scans", "--size", "48MiB", "--stripe-width", 1)
        servers = {disk["id"]: disk["server"] for disk in cluster.get_json("disk", "list")}

        def list_servers(extent_index):
            text = str(cluster.get_json("volume", "locate", "scans", "--block", 16 * extent_index))
            return {server for disk_id, server in servers.items() if f"'{disk_id}'" in text}

        unreachable = list_servers(0)
        offset = MIB * next(index for index in range(48) if not list_servers(index) & unreachable)
        owner, reader = cluster.connect_volume("scans"), cluster.connect_volume("scans")
        assert write_data(owner, b"A" * 512, offset) == "ok"
        cluster.set_rules("cut", cluster.make_rules(["gateway-0"], unreachable, is_two_way=True))
        assert read_data(reader, 512, 0, 1) == "pending"
        if not IS_CONTROL:
            reader.aio_disconnect(0)
        del reader
        time.sleep(1)
        assert write_data(owner, b"B" * 512, offset) == "ok"
        flush_status = wait_for_command(owner, owner.aio_flush(), 40)
    return flush_status == "ok", f"{flush_status=} within timeout=40s"


run_case(check_flush)
