"""An NBD open of another tenant's volume is refused, but reaches no audit record.

The control makes the same open at a controller, with `volume export`.
"""

import time

import nbd

from cluster_harness import log_message
from fault_cluster import IS_CONTROL, run_case
from tls_cluster import Cluster


def test_refusal_record():
    with Cluster() as cluster:
        cluster.issue_certificate("client", "acme-host", "--prefix", "acme-")
        cluster.run_command("volume", "create", "beta-scans", "--size", "1MiB")
        if IS_CONTROL:
            assert (
                cluster.log_command(
                    "volume",
                    "export",
                    "beta-scans",
                    f"{cluster.root}/scans.img",
                    identity="acme-host",
                ).returncode
                == 1
            )
        else:
            try:
                cluster.connect_volume("beta-scans", "acme-host")
                return False, "the open is accepted"
            except nbd.Error as error:
                log_message(error)
        time.sleep(5)
        record_count = sum(record["client"].startswith("acme-host@")
                           for record in cluster.get_json("audit"))
        is_logged = "acme-host" in cluster.read_log("gateway-0")
        return record_count > 0, (f"the refused open has {record_count} audit records; the "
                                  f"gateway's log names the client: {is_logged}")


run_case(test_refusal_record)
