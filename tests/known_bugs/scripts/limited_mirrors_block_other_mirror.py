"""The first pulls of one tenant's 16 limited volumes stop another tenant's established mirror.

The control has 15 such volumes.
"""

import time

from cluster_harness import log_message
from fault_cluster import IS_CONTROL, MIB, run_case, wait_until
from tls_cluster import Cluster

VOLUME_COUNT = 15 if IS_CONTROL else 16
PULL_TIMEOUT = 60


def test_mirror_isolation():
    with Cluster(disk_size="256MiB") as source, Cluster(28000, disk_size="256MiB") as secondary:
        def get_mirror(name):
            return secondary.get_json("mirror", "status", name)[0]

        def wait_for_pull(snapshot):
            source.run_command("snapshot", "create", f"beta-scans/{snapshot}")
            return wait_until(lambda: get_mirror("beta-scans")["last_snapshot"] == snapshot,
                              PULL_TIMEOUT, 1)

        def start_mirror(name, identity):
            secondary.run_command("mirror", "start", name, "--from",
                                  source.get_credentials(identity) + "/client.toml")

        for tenant in ("acme", "beta"):
            source.issue_certificate("reader", tenant, "--prefix", f"{tenant}-")
        source.run_command("volume", "create", "beta-scans", "--size", "1MiB")
        start_mirror("beta-scans", "beta")
        assert wait_for_pull("first")
        for index in range(VOLUME_COUNT):
            name = f"acme-{index}"
            source.run_command("volume", "create", name, "--size", "8MiB")
            source.write_volume(name, b"a" * 8 * MIB)
            source.run_command("snapshot", "create", f"{name}/first")
            source.run_command("volume", "limit", name, "--bandwidth", "64KiB")
            start_mirror(name, "acme")
        time.sleep(6)
        source.write_volume("beta-scans", b"b" * MIB)
        is_pulled = wait_for_pull("second")
        mirror = get_mirror("beta-scans")
        log_message("checks:", [check["code"] for check in secondary.get_json("status")["checks"]])
        return is_pulled, (f"the other tenant's snapshot is {'' if is_pulled else 'not '}pulled "
                           f"within {PULL_TIMEOUT} s: state={mirror['state']} "
                           f"last_snapshot={mirror['last_snapshot']}")


run_case(test_mirror_isolation)
