"""A qemu whose write got EPERM writes again after `volume unfence` and a restart of its gateway.

`--control` omits the restart.
"""

from connector_harness import HOST_A, QemuIo, make_block, start_connector_cluster
from fault_cluster import BLOCK_SIZE, IS_CONTROL, run_case


def check_product():
    with start_connector_cluster() as cluster:
        cluster.create_volume("scans")
        former_writer = cluster.connect("scans")
        former_writer.pwrite(make_block(1), 0)
        cluster.run("volume", "fence", "scans")
        former_writer.shutdown()
        with QemuIo(cluster.print_qemu_image("scans")) as guest:
            if "not permitted" not in (first_error := guest.run_request("write -P 2 0 64k")):
                raise RuntimeError(f"the write of the fenced host returned {first_error=}")
            cluster.run("volume", "unfence", "scans", HOST_A)
            if not IS_CONTROL:
                cluster.restart_process("gateway-0")
            second_error = guest.run_request("write -P 3 64k 64k")
            values = [cluster.read_bytes("scans", 1, index * BLOCK_SIZE)[0] for index in (0, 1)]
        return bool(second_error), f"{first_error=} {second_error=}; blocks 0 and 1 hold {values=}"


run_case(check_product)
