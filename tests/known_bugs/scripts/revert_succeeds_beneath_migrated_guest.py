"""`volume revert` succeeds beneath a migrated guest, if the source has quit and the guest has not
written on the destination.

`--control` lets the destination write once before the revert.
"""

from connector_harness import HOST_A, HOST_B, make_block, start_connector_cluster
from fault_cluster import IS_CONTROL, run_case
from local_cluster import poll_until


def check_product():
    with start_connector_cluster() as cluster:
        cluster.create_volume("scans")
        cluster.run("snapshot", "create", "scans/monday")
        source_export = cluster.print_export_name("scans")
        source = cluster.connect(source_export, host=HOST_A)
        source.pwrite(make_block(1), 0)
        destination = cluster.connect(
            cluster.print_export_name("scans", "--successor-of", source_export), 1, HOST_B)
        destination.pread(512, 0)
        source.shutdown()
        poll_until(lambda: cluster.get_owner("scans") is None, 10)
        if IS_CONTROL:
            destination.pwrite(make_block(2), 0)
        status = cluster.run("volume", "revert", "scans", "monday", check=False).returncode
        return status != 0, f"the revert exited with {status=}"


run_case(check_product)
