"""The steps of docs/operations/upgrading.md.

tools/build_previous_release.sh builds releases 0.3 and 0.4. EVAC_PREVIOUS_BINARY replaces 0.3.
"""

import contextlib
import os
from collections.abc import Iterator
from pathlib import Path
from unittest import mock

import pytest

from harness import programs
from harness.cluster import Cluster, JsonObject
from harness.local_cluster import LocalCluster
from harness.polling import wait_until

PREVIOUS_BINARY = Path(os.environ.get(
    "EVAC_PREVIOUS_BINARY", programs.REPOSITORY_ROOT / "build-previous/evac")).resolve()
FORMAT_4_BINARY = (programs.REPOSITORY_ROOT / "build-previous/evac-0.4").resolve()


@contextlib.contextmanager
def use_previous_release(binary: Path = PREVIOUS_BINARY) -> Iterator[None]:
    """Commands, and the processes that they start, run `binary`."""
    if not binary.exists():
        pytest.skip("run tools/build_previous_release.sh")
    with mock.patch.object(programs, "EVAC_BINARY", binary):
        yield


def get_health_checks(cluster: Cluster) -> dict[str, JsonObject]:
    status = cluster.run_json("status", expected_status=None)
    return {check["code"]: check for check in status["checks"]}


def wait_for_disk_checks(cluster: Cluster, expected_text: str) -> dict[str, JsonObject]:
    """Returns the checks of the status that has `expected_text`. A later status can come from a
    controller that the servers' reports have not reached yet."""
    def find_checks() -> dict[str, JsonObject] | None:
        checks = get_health_checks(cluster)
        return checks if expected_text in str(checks.get("upgrade_pending")) else None

    return wait_until(find_checks, f"disk checks with '{expected_text}'")


def start_processes_except(cluster: LocalCluster, *absent_names: str) -> None:
    for name in cluster.list_process_names():
        if name not in absent_names:
            cluster.start_process(name)


def finish_upgrade(cluster: Cluster) -> None:
    assert cluster.run_json("upgrade", "finish") == {"format_version": 4}


def restart_process(cluster: LocalCluster, name: str) -> None:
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
