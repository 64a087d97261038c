"""A drain must finish although one other disk of six fails every write.

--control omits the write errors.
"""

from fault_cluster import IS_CONTROL, MIB, Cluster, run_case, write_data

DRAIN_TIMEOUT = 45


def check_drain():
    options = ["--disk-size", "128MiB", "--extent-size", "1MiB", "--grace-period", "10s"]
    with Cluster("--servers", 6, "--disks-per-server", 1, "--gateways", 1, *options) as cluster:
        cluster.run_command("volume", "create", "scans", "--size", "32MiB")
        handle = cluster.connect_volume("scans")
        assert write_data(handle, b"A" * 32 * MIB, 0) == "ok"
        cluster.run_command("sim", "errors", "disk-1", "--write-rate", int(not IS_CONTROL))
        result = cluster.run_command(
            "disk", "drain", "disk-2", "--wait", check=False, timeout=DRAIN_TIMEOUT
        )
        for command in (["disk", "list"], ["volume", "extents", "scans"]):
            print(cluster.run_command(*command).stdout)
        status = cluster.get_json("status")
        return result.returncode == 0, (
            f"returncode={result.returncode} health={status['health']}"
            f" moves_active={status['moves_active']} extents_blocked={status['extents_blocked']}"
        )


run_case(check_drain)
