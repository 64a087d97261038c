"""A provisioner's `volume revert` is refused for its role, but leaves a snapshot.

The control runs the command with a client certificate.
"""

from fault_cluster import IS_CONTROL, run_case
from tls_cluster import Cluster


def test_refused_command():
    identity = "acme-host" if IS_CONTROL else "acme"
    with Cluster() as cluster:
        cluster.issue_certificate("provisioner", "acme", "--prefix", "acme-", "--quota", "8MiB")
        cluster.issue_certificate("client", "acme-host", "--prefix", "acme-")
        cluster.run_command("volume", "create", "acme-scans", "--size", "1MiB")
        cluster.run_command("snapshot", "create", "acme-scans/monday")
        result = cluster.log_command("volume", "revert", "acme-scans", "monday", identity=identity)
        assert result.returncode == 1
        names = [snapshot["name"] for snapshot in cluster.get_json("snapshot", "list")]
        return names == ["monday"], f"after the refused revert, the snapshots are {names}"


run_case(test_refused_command)
