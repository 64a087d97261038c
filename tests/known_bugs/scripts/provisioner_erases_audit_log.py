"""A provisioner's failing commands displace every operator command from the audit log.

The control sends the same requests with a client certificate.
"""

import threading
import time

from cluster_harness import log_message
from fault_cluster import IS_CONTROL, run_case
from rpc_client import RpcConnection
from tls_cluster import Cluster

DELETE_VOLUME_METHOD = 302
REQUEST_COUNT = 21000
BATCH_SIZE = 100


def list_operator_actions(cluster):
    return [record["action"] for record in cluster.get_json("audit")
            if record["client"].startswith("operator@") and record["volume"] == "beta-scans"]


def test_audit_retention():
    with Cluster() as cluster:
        cluster.issue_certificate("provisioner", "acme", "--prefix", "acme-", "--quota", "1MiB")
        cluster.issue_certificate("client", "acme-host", "--prefix", "acme-")
        cluster.run_command("volume", "create", "beta-scans", "--size", "1MiB")
        cluster.run_command("volume", "delete", "beta-scans", "--purge")
        expected_actions = list_operator_actions(cluster)
        assert len(expected_actions) == 2, expected_actions
        outcomes = {}
        # The key of a failure has the start of its minute, and must sort after these records.
        time.sleep(61 - time.time() % 60)

        def send_requests(controller_index):
            connection = RpcConnection(cluster, cluster.base_port + 10 + controller_index,
                                       "acme-host" if IS_CONTROL else "acme")
            for first in range(0, REQUEST_COUNT // 3, BATCH_SIZE):
                for index in range(first, first + BATCH_SIZE):
                    # No volume has this id.
                    volume_id = 10**6 + 3 * index + controller_index
                    connection.send_request(DELETE_VOLUME_METHOD, volume_id)
                for _ in range(BATCH_SIZE):
                    outcome = connection.receive_response()[0]
                    outcomes[outcome] = outcomes.get(outcome, 0) + 1
                # Stays within the documented 200 requests a second and their burst.
                time.sleep(max(0, start_time + (first - 1500) / 200 - time.monotonic()))

        start_time = time.monotonic()
        threads = [threading.Thread(target=send_requests, args=(index,)) for index in range(3)]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()
        duration = time.monotonic() - start_time
        log_message("outcomes:", outcomes)
        assert sum(outcomes.values()) > REQUEST_COUNT - 100, outcomes
        time.sleep(3)
        actions = list_operator_actions(cluster)
        return actions == expected_actions, (
            f"after {REQUEST_COUNT} refused requests of a tenant in {duration:.0f} s, `evac audit` "
            f"has {len(actions)} of the operator's {len(expected_actions)} commands")


run_case(test_audit_retention)
