"""Fixtures of the black-box tests.

EVAC_BINARY selects the binary (default: build/bin/evac), and EVAC_TEST_TIMEOUT the lifetime of a
cluster in seconds. Logs and histories stay in the test's temporary directory; disks are deleted.
"""

import contextlib
import os
import shutil
import tempfile
import threading
from collections.abc import Callable, Generator, Iterator
from pathlib import Path
from typing import Any

import pytest

from guest import GUEST_TIMEOUT
from harness.cluster import Cluster
from harness.local_cluster import DEFAULT_OPTIONS, LocalCluster
from harness.port_ranges import claim_port_range
from virtual_machine import VirtualMachine, run_virtual_machine

CLUSTER_TIMEOUT = float(os.environ.get("EVAC_TEST_TIMEOUT", "400"))

ClusterFactory = Callable[..., LocalCluster]

active_clusters: list[LocalCluster] = []


def uses_guest(item: pytest.Item) -> bool:
    return hasattr(getattr(item, "module", None), "boot_guest")


@contextlib.contextmanager
def open_cluster(
    parent_directory: Path, lifetime: float = CLUSTER_TIMEOUT, **options: object
) -> Iterator[LocalCluster]:
    """Starts a cluster; on exit, fails if a process crashed or logged a sanitizer report."""
    with claim_port_range() as base_port:
        cluster = LocalCluster(parent_directory / f"cluster-{base_port}", base_port)
        active_clusters.append(cluster)
        watchdog = threading.Timer(lifetime, cluster.abort)
        watchdog.start()
        try:
            cluster.start_all(**(DEFAULT_OPTIONS | options), base_port=base_port)
            yield cluster
        except AssertionError:
            print(cluster.format_log_tails())
            raise
        finally:
            watchdog.cancel()
            active_clusters.remove(cluster)
            problems = cluster.tear_down()
            log_tails = cluster.format_log_tails()
            for name, text in cluster.read_logs().items():
                (parent_directory / f"{base_port}-{name.replace('/', '-')}").write_text(text)
            shutil.rmtree(cluster.directory, ignore_errors=True)
        if problems:
            pytest.fail("\n".join([*problems, log_tails]), pytrace=False)


@pytest.fixture
def start_cluster(request: pytest.FixtureRequest, tmp_path: Path) -> Iterator[ClusterFactory]:
    """Returns a factory; `start_cluster(servers=4)` overrides DEFAULT_OPTIONS of `cluster up`."""
    lifetime = max(CLUSTER_TIMEOUT, GUEST_TIMEOUT if uses_guest(request.node) else 0)
    with contextlib.ExitStack() as stack:
        yield lambda **options: stack.enter_context(open_cluster(tmp_path, lifetime, **options))


@pytest.fixture
def cluster(start_cluster: ClusterFactory) -> LocalCluster:
    """A cluster with DEFAULT_OPTIONS for one test."""
    return start_cluster()


@pytest.fixture(scope="module")
def module_cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[LocalCluster]:
    """A cluster for all tests of a module, which inject no fault and use distinct volume names."""
    with open_cluster(tmp_path_factory.mktemp("module")) as shared_cluster:
        yield shared_cluster


@pytest.fixture
def start_machine() -> Iterator[Callable[..., VirtualMachine]]:
    """Returns a function that starts qemu-system with the given arguments."""
    with contextlib.ExitStack() as stack:
        yield lambda *arguments: stack.enter_context(run_virtual_machine(*arguments))


@pytest.fixture
def erase_runtime_files(monkeypatch: pytest.MonkeyPatch) -> Iterator[Callable[[], None]]:
    """Returns a function that erases the runtime files of all servers, as a power loss does."""
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        monkeypatch.setenv("RUNTIME_DIRECTORY", directory)

        def erase_files() -> None:
            for path in Path(directory).iterdir():
                path.unlink()

        yield erase_files


@pytest.fixture
def base_port() -> Iterator[int]:
    """The first of 500 free ports, for a test that starts processes itself."""
    with claim_port_range() as port:
        yield port


def pytest_collection_modifyitems(items: list[pytest.Item]) -> None:
    """Spreads the slow tests with a guest, because a worker takes consecutive tests."""
    guest_items = [item for item in items if uses_guest(item)]
    items[:] = [item for item in items if item not in guest_items]
    for index, item in enumerate(guest_items):
        items.insert(index * 20, item)


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport() -> Generator[None, Any, None]:
    report = (yield).get_result()
    if report.failed:
        for active_cluster in active_clusters:
            report.sections.append(("process logs", active_cluster.format_log_tails()))


@pytest.fixture
def outdated_credentials(monkeypatch: pytest.MonkeyPatch) -> None:
    """Keeps revocations out of a local cluster's credentials, as on machines without an update."""

    def run_command(cluster: LocalCluster, *arguments: object, **options: Any) -> Any:
        result = Cluster.run(cluster, *arguments, **options)
        if arguments[:1] == ("certificates",):
            for path in cluster.directory.glob("certificates/*/revoked-serials.txt"):
                path.unlink(missing_ok=True)
        return result

    monkeypatch.setattr(LocalCluster, "run", run_command)
