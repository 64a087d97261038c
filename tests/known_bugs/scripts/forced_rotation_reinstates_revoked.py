"""`rotate reissue --force` issues valid credentials for a revoked certificate, without a warning.

The revocation is made with `--certificate`, on a host without the certificate directory. The
control omits `--force`.
"""

import shutil
import subprocess

from fault_cluster import EVAC_BINARY, IS_CONTROL, run_case
from tls_cluster import Cluster


def test_forced_rotation():
    with Cluster() as cluster:
        def restart_cluster():
            cluster.run_command("cluster", "down")
            cluster.run_command("cluster", "up")

        def is_accepted():
            return (
                cluster.log_command("audit", "--volume", "none", identity="former").returncode == 0
            )

        for name in ("former", "night-shift"):
            cluster.issue_certificate("operator", name)
        shutil.copytree(
            cluster.get_credentials("night-shift"), f"{cluster.root}/laptop/credentials"
        )
        subprocess.run([EVAC_BINARY, "--cluster", f"{cluster.root}/laptop/credentials",
                        "certificates", "revoke", "--certificate",
                        cluster.get_credentials("former") + "/client-cert.pem"], check=True)
        assert not is_accepted()
        cluster.run_command("certificates", "rotate", "trust")
        restart_cluster()
        result = cluster.log_command("certificates", "rotate", "reissue",
                                     *([] if IS_CONTROL else ["--force"]))
        assert result.returncode == 0
        restart_cluster()
        is_reinstated = is_accepted()
        return not is_reinstated or "revo" in result.stderr, (
            f"after the rotation, the revoked credentials are "
            f"{'accepted' if is_reinstated else 'refused'}")


run_case(test_forced_rotation)
