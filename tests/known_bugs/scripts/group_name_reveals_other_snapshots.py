"""A gateway lists the snapshots of another tenant's volume if its group has the client's prefix.

The control gives the group a name without that prefix.
"""

import nbd

from cluster_harness import log_message
from fault_cluster import IS_CONTROL, run_case
from tls_cluster import Cluster


def test_group_listing():
    group = "shared-database" if IS_CONTROL else "acme-database"
    with Cluster() as cluster:
        cluster.issue_certificate("reader", "acme-host", "--prefix", "acme-")
        cluster.run_command("volume", "create", "beta-scans", "--size", "1MiB")
        cluster.run_command("snapshot", "create", "beta-scans/before-merger")
        cluster.run_command("group", "create", group, "beta-scans")
        cluster.run_command("snapshot", "create", f"{group}/monday")
        assert cluster.log_command("snapshot", "list", group, identity="acme-host").returncode == 1
        handle = nbd.NBD()
        handle.set_uri_allow_local_file(True)
        handle.set_opt_mode(True)
        handle.connect_uri(cluster.make_uri(f"{group}/monday", "acme-host"))
        contexts = []
        try:
            handle.opt_list_meta_context(lambda name: contexts.append(name))
        except nbd.Error as error:
            log_message(error)
        return ("qemu:dirty-bitmap:before-merger" not in contexts,
                f"the reader with prefix acme- gets the contexts {contexts}")


run_case(test_group_listing)
