"""When the owner writes through another gateway, its earlier connections are fenced.

The first gateway and the servers of one extent are cut off from all other processes.
--control omits that partition.
"""

from fault_cluster import BLOCK_SIZE, IS_CONTROL, MIB, Cluster, run_case, write_data

EXTENT_COUNT = 48


def check_superseded_writer():
    with Cluster("--servers", 9, "--disks-per-server", 1, "--extent-size", "1MiB") as cluster:
        cluster.run_command("volume", "create", "scans", "--size", EXTENT_COUNT * MIB)
        servers = {disk["id"]: disk["server"] for disk in cluster.get_json("disk", "list")}

        def list_servers(offset):
            block = cluster.get_json("volume", "locate", "scans", "--block", offset // BLOCK_SIZE)
            return {servers[disk] for disk in block["disks"]}

        members = list_servers(0)
        other_offset = next(offset for offset in range(0, EXTENT_COUNT * MIB, MIB)
                            if not list_servers(offset) & members)
        first = cluster.connect_volume("scans")
        assert write_data(first, b"A" * BLOCK_SIZE, 0) == "ok"
        if not IS_CONTROL:
            others = [*cluster.list_names("controller"), *set(servers.values()) - members]
            cluster.set_rules("partition", cluster.make_rules(
                ["gateway-0", *members], ["gateway-1", *others], is_two_way=True))
        second = cluster.connect_volume("scans", 1)
        assert write_data(second, b"B" * BLOCK_SIZE, other_offset) == "ok"
        result = write_data(first, b"C" * BLOCK_SIZE, 0)
        return result != "ok", f"the superseded connection's write has {result=}"


run_case(check_superseded_writer)
