"""A host writes through gateway 1 and closes cleanly while gateway 0 and the storage servers have
no controller. Its next connection, through gateway 0, gets EPERM after the partition.

--control cuts off only the gateway.
"""
from fault_cluster import BLOCK_SIZE, Cluster, IS_CONTROL, run_case, write_data


def check_next_connection():
    with Cluster("--gateways", 2, "--servers", 3, "--disk-size", "64MiB") as cluster:
        cluster.run_command("volume", "create", "scans", "--size", "1MiB")
        cluster.connect_volume("scans", 0).shutdown()
        names = ["gateway-0"] + ([] if IS_CONTROL else cluster.list_names("storage"))
        rules = cluster.make_rules(names, cluster.list_names("controller"), is_two_way=True)
        cluster.set_rules("cut", rules)
        earlier = cluster.connect_volume("scans", 1)
        assert write_data(earlier, b"A" * BLOCK_SIZE, 0) == "ok"
        earlier.shutdown()
        later = cluster.connect_volume("scans", 0)
        cluster.set_rules("cut")
        result = write_data(later, b"B" * BLOCK_SIZE, 0)
    return result == "ok", f"write of the only connection: {result}"


run_case(check_next_connection)
