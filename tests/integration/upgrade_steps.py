"""The steps of the runbook's rolling upgrade.

EVAC_PREVIOUS_BINARY names the release to start from; by default it is built from the git history.
"""

import os
from pathlib import Path

from harness import programs
from harness.polling import wait_until

PREVIOUS_BINARY = Path(os.environ.get(
    "EVAC_PREVIOUS_BINARY", programs.REPOSITORY_ROOT / "build-previous/build/bin/evac")).resolve()


def is_mixed(cluster):
    return "mixed_versions" in [check["code"] for check in cluster.get_status()["checks"]]


def restart_process(cluster, name):
    cluster.kill_processes(name)
    cluster.start_process(name)
    process = cluster.get_process(name)
    if process["role"] == "etcd":
        wait_until(
            lambda: cluster.run_etcdctl(process["address"], "endpoint", "health").returncode == 0,
            f"the health of {name}",
        )
    else:
        assert Path(f"/proc/{process['pid']}/exe").resolve() == programs.EVAC_BINARY
    cluster.run("status", "--wait", "--timeout", "100s")
