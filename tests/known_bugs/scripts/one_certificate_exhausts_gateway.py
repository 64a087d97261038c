"""One certificate takes any amount of a gateway's memory, or all its file descriptors.

Usage: one_certificate_exhausts_gateway.py memory|descriptors [--control]
memory: 400 connections each send a write of 4 MiB to a limited volume. The gateway's budget is
512 MiB, and 128 MiB for one name. The control sets no limit.
descriptors: the gateway has a limit of 1,024, and one reader leaves 1,100 connections open. The
control leaves 100.
"""

import resource
import sys
import time

import nbd

from cluster_harness import log_message
from fault_cluster import IS_CONTROL, MIB, run_case
from tls_cluster import Cluster


def connect_with_timeout(cluster, name, identity, timeout):
    handle = nbd.NBD()
    handle.set_uri_allow_local_file(True)
    deadline = time.monotonic() + timeout
    try:
        handle.aio_connect_uri(cluster.make_uri(name, identity))
        while handle.aio_is_connecting() and time.monotonic() < deadline:
            handle.poll(100)
    except nbd.Error as error:
        log_message(identity, error)
    return handle if handle.aio_is_ready() else None


def test_memory(cluster):
    if not IS_CONTROL:
        cluster.run_command("volume", "limit", "acme-scans", "--bandwidth", "1MiB")
    payload = nbd.Buffer.from_bytearray(bytearray(b"x" * 4 * MIB))
    handles = []
    while len(handles) < 400 and (handle := connect_with_timeout(cluster, "acme-scans", "acme", 5)):
        handles.append(handle)
        handle.aio_pwrite(payload, 0)
        deadline = time.monotonic() + 1
        while time.monotonic() < deadline and (
                handle.aio_get_direction() & nbd.AIO_DIRECTION_WRITE
                or (IS_CONTROL and handle.aio_in_flight())):
            handle.poll(50)
    time.sleep(2)
    memory_mib = cluster.get_memory_mib("gateway-0")
    return memory_mib < 1024, (f"with {len(handles)} connections of one certificate, the gateway "
                               f"has {memory_mib} MiB")


def test_descriptors(cluster):
    pid = cluster.get_processes()["gateway-0"]["pid"]
    log_message(
        "the gateway's limit was", resource.prlimit(pid, resource.RLIMIT_NOFILE, (1024, 1024))
    )
    handles = []
    while len(handles) < (100 if IS_CONTROL else 1100) and (
            handle := connect_with_timeout(cluster, "acme-scans:read-only", "acme", 5)):
        handles.append(handle)
    is_connected = connect_with_timeout(cluster, "beta-scans", "beta", 20) is not None
    return is_connected, (f"beside {len(handles)} idle connections of one certificate, another "
                          f"tenant {'connects' if is_connected else 'cannot connect in 20 s'}")


def test_gateway():
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    with Cluster() as cluster:
        for tenant in ("acme", "beta"):
            cluster.issue_certificate("client", tenant, "--prefix", f"{tenant}-")
            cluster.run_command("volume", "create", f"{tenant}-scans", "--size", "16MiB")
        return test_descriptors(cluster) if "descriptors" in sys.argv else test_memory(cluster)


run_case(test_gateway)
