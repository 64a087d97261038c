"""A connection that was opened without controllers gets a generation above that of a later
connection which has not written yet. The host's newest connection then gets EPERM, even after
the earlier one has closed cleanly.

--control opens the earlier connection before the partition.
"""
from fault_cluster import BLOCK_SIZE, Cluster, IS_CONTROL, run_case, write_data


def check_later_connection():
    with Cluster("--gateways", 2, "--servers", 3, "--disk-size", "64MiB") as cluster:
        cluster.run_command("volume", "create", "scans", "--size", "1MiB")
        earlier = cluster.connect_volume("scans", 0)
        controllers = cluster.list_names("controller")
        cluster.set_rules("cut", cluster.make_rules(["gateway-0"], controllers, is_two_way=True))
        if not IS_CONTROL:
            earlier.shutdown()
            earlier = cluster.connect_volume("scans", 0)
        later = cluster.connect_volume("scans", 1)
        cluster.set_rules("cut")
        assert write_data(earlier, b"A" * BLOCK_SIZE, 0) == "ok"
        earlier.shutdown()
        result = write_data(later, b"B" * BLOCK_SIZE, 0)
    return result == "ok", f"write of the later connection: {result}"


run_case(check_later_connection)
