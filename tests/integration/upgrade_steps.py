"""The steps of the runbook's rolling upgrade.

tools/build_previous_release.sh builds the earlier releases. EVAC_PREVIOUS_BINARY replaces 0.1.
"""

import contextlib
import os
from pathlib import Path
from unittest import mock

import pytest

from harness import programs
from harness.polling import wait_until

PREVIOUS_BINARY = Path(os.environ.get(
    "EVAC_PREVIOUS_BINARY", programs.REPOSITORY_ROOT / "build-previous/build/bin/evac")).resolve()
RELEASE_BINARIES = {
    "0.1": PREVIOUS_BINARY,
    "0.2": (programs.REPOSITORY_ROOT / "build-previous-0.2/build/bin/evac").resolve(),
}


@contextlib.contextmanager
def use_release(release):
    """Commands, and the processes that they start, run the program of `release`."""
    if not RELEASE_BINARIES[release].exists():
        pytest.skip("run tools/build_previous_release.sh")
    with mock.patch.object(programs, "EVAC_BINARY", RELEASE_BINARIES[release]):
        yield


def finish_upgrade(cluster):
    assert cluster.run_json("upgrade", "finish") == {"format_version": 3}
    assert not is_mixed(cluster)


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
