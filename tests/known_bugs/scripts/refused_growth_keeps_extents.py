"""Concurrent growths that the quota refuses keep their extents, for which nobody is charged.

The control runs the same commands one after the other.
"""

import re
import subprocess
import time

from cluster_harness import log_message
from fault_cluster import IS_CONTROL, run_case
from tls_cluster import Cluster

VOLUME_COUNT = 12
QUOTA_EXTENT_COUNT = 16384


def test_concurrent_growth():
    with Cluster() as cluster:
        cluster.issue_certificate("provisioner", "acme", "--prefix", "acme-", "--quota", "16GiB")
        for index in range(VOLUME_COUNT):
            cluster.run_command("volume", "create", f"acme-{index}", "--size", "1MiB",
                                "--extent-size", "1MiB", identity="acme")
        commands = []
        for index in range(VOLUME_COUNT):
            commands.append(
                subprocess.Popen(
                    cluster.make_command(
                        "volume", "grow", f"acme-{index}", "--size", "15GiB", identity="acme"
                    ),
                    stdout=subprocess.PIPE,
                    stderr=subprocess.PIPE,
                )
            )
            if IS_CONTROL:
                commands[-1].wait()
        log_message("exit statuses:", [command.wait() for command in commands])

        def count_extents():
            return int(re.search(r"Extents +(\d+)", cluster.run_command("status").stdout)[1])

        # An abandoned creation is collected after 30 s.
        if count_extents() > QUOTA_EXTENT_COUNT:
            time.sleep(45)
        extent_count = count_extents()
        return extent_count <= QUOTA_EXTENT_COUNT, (
            f"a quota of {QUOTA_EXTENT_COUNT} extents has left {extent_count} in the map")


run_case(test_concurrent_growth)
