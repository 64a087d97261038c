"""A write that is sent after `volume fence` has returned must get EPERM.

The gateway and one server are cut off from the controllers, and another server is paused.
--control pauses none.
"""

import signal

from fault_cluster import BLOCK_SIZE, IS_CONTROL, Cluster, run_case, write_data


def check_refusal():
    with Cluster("--servers", 3, "--disk-size", "64MiB", "--gateways", 1) as cluster:
        cluster.run_command("volume", "create", "scans", "--size", "1MiB", "--stripe-width", 1)
        handle = cluster.connect_volume("scans")
        assert write_data(handle, b"A" * BLOCK_SIZE, 0) == "ok"
        controllers = cluster.list_names("controller")
        victims = ["gateway-0", "storage-1"]
        cluster.set_rules("cut", cluster.make_rules(victims, controllers, is_two_way=True))
        cluster.run_command("volume", "fence", "scans")
        if not IS_CONTROL:
            cluster.signal_process("storage-0", signal.SIGSTOP)
        status = write_data(handle, b"B" * BLOCK_SIZE, 0)
        cluster.signal_process("storage-0", signal.SIGCONT)
        return status == "EPERM", f"{status=}"


run_case(check_refusal)
