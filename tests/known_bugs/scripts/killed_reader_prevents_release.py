"""A writer closes with DISC on the last connection, but stays the owner, because a program that
only read from the same host was killed after the last write. `--control` lets that program quit.
"""

from connector_harness import HOST_B, QemuIo, make_block, start_connector_cluster
from fault_cluster import IS_CONTROL, run_case
from local_cluster import poll_until, try_write


def check_product():
    with start_connector_cluster() as cluster:
        cluster.create_volume("scans")
        writer = cluster.connect("scans")
        writer.pwrite(make_block(1), 0)
        with QemuIo(cluster.get_uri("scans"), "-r", "-f", "raw") as reader:
            if IS_CONTROL:
                reader.quit_cleanly()
        poll_until(lambda: sum(row["count"] for row in
                               cluster.show_volume("scans")["connections"]) == 1, 10)
        writer.shutdown()
        poll_until(lambda: cluster.get_owner("scans") is None, 10)
        owner = cluster.get_owner("scans")
        error = try_write(cluster.connect("scans", host=HOST_B), make_block(2))
        return not error, f"after the clean close {owner=}, and another host's write got {error=}"


run_case(check_product)
