"""A failed disk must be repaired although another member fails its writes.

The owner's gateway dies with a trim that only the third member has stored. The first member then
fails, and the second still cannot commit the trim. --control omits the trim.
"""

from fault_cluster import BLOCK_SIZE, IS_CONTROL, Cluster, run_case
from fault_cluster import read_data, wait_for_command, wait_until, write_data

DATA = b"A" * BLOCK_SIZE


def check_repair():
    with Cluster("--servers", 6, "--disks-per-server", 1, "--disk-size", "64MiB") as cluster:
        servers = {disk["id"]: disk["server"] for disk in cluster.get_json("disk", "list")}
        cluster.run_command("volume", "create", "scans", "--size", "4MiB")
        failed_id, unwritable_id, _ = cluster.get_json("volume", "extents", "scans")[0]["disks"]
        former_owner = cluster.connect_volume("scans")
        assert write_data(former_owner, DATA * 2, 0) == "ok"
        cluster.run_command("sim", "errors", unwritable_id, "--write-rate", 1)
        others = [servers[failed_id], *cluster.list_names("controller")]
        cluster.set_rules("gateway", cluster.make_rules(["gateway-0"], others, is_two_way=True))
        if not IS_CONTROL:
            cookie = former_owner.aio_trim(BLOCK_SIZE, 0)
            assert wait_for_command(former_owner, cookie, 0.5) == "pending"
        cluster.signal_process("gateway-0")
        owner = cluster.connect_volume("scans", 1)
        cluster.run_command("evacuation", "pause")
        cluster.run_command("volume", "fence", "scans")
        cluster.run_command("sim", "fail", failed_id)
        cluster.run_command("evacuation", "resume")
        is_repaired = wait_until(
            lambda: failed_id not in cluster.get_json("volume", "extents", "scans")[0]["disks"],
            timeout=30,
            interval=1,
        )
        block = read_data(owner, 4, 0, 5)
        status = cluster.get_json("status")
        return (
            is_repaired and block != "pending",
            f"is_repaired={is_repaired} read={block} blocked_reason={status['blocked_reason']!r} "
            f"checks={[check['code'] for check in status['checks']]} unwritable_id={unwritable_id} "
            f"extents={cluster.get_json('volume', 'extents', 'scans')}",
        )


run_case(check_repair)
