"""`qemu-img info` beside a writer makes the options that were printed for another guest read-only.

The options are printed while the writer runs, and opened after it has closed cleanly, which
docs/guide/nbd.md permits. `--control` omits `qemu-img info`.
"""

import subprocess

from connector_harness import QemuIo, start_connector_cluster
from fault_cluster import IS_CONTROL, run_case
from local_cluster import poll_until


def check_product():
    with start_connector_cluster() as cluster:
        cluster.create_volume("scans")
        with QemuIo(cluster.print_qemu_image("scans")) as writer:
            if error := writer.run_request("write -P 1 0 64k"):
                raise RuntimeError(f"the first writer got {error=}")
            next_image = cluster.print_qemu_image("scans")
            if not IS_CONTROL:
                subprocess.run(["qemu-img", "info", cluster.print_qemu_image("scans")], check=True,
                               capture_output=True)
            writer.quit_cleanly()
        if not poll_until(lambda: cluster.get_owner("scans") is None, 10):
            raise RuntimeError("the first writer has not released the volume")
        with QemuIo(next_image) as guest:
            error = guest.run_request("write -P 2 0 64k")
        return not error, f"the write of the next guest returned {error=}"


run_case(check_product)
