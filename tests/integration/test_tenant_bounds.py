"""One certificate has a bound on what it takes of a gateway, a disk, the map and the audit log."""

import contextlib
import resource
import socket
import time
from concurrent.futures import ThreadPoolExecutor

import nbd
import pytest

from conftest import open_cluster
from harness.cluster import MIB
from harness.polling import wait_until
from role_methods import METHODS
from rpc_connection import OVERLOADED, SOCKET_TIMEOUT, SUCCESS, split_address
from test_tenant_isolation import connect_export
from test_tenants import assert_refused, issue_certificate
from test_tls import connect_replica, make_uri
from volume_data import pin_running_controllers


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with open_cluster(tmp_path_factory.mktemp("bounds"), tls=True, servers=3, disks_per_server=1,
                      racks=3, disk_size="1GiB", gateways=2) as cluster:
        yield cluster


def create_tenant(cluster, name, role="client"):
    """Creates the volume `name`, and a certificate of the same name for it."""
    cluster.create_volume(name, 64 * MIB)
    return issue_certificate(cluster, role, name, f"--volume={name}")


def negotiate(cluster, export_name, identity):
    handle = nbd.NBD()
    handle.set_uri_allow_local_file(True)
    handle.set_opt_mode(True)
    handle.connect_uri(make_uri(cluster, export_name, identity))
    return handle


def test_leases_of_one_certificate_are_bounded(cluster):
    for name in ("lessee", "neighbor"):
        create_tenant(cluster, name)
        connection, header = connect_replica(cluster, name, name)
        requests = [(METHODS["lease_space"], *header, 0, 16, 1, counter, 0)
                    for counter in range(1, 257)]
        statuses = connection.call_concurrently(requests)
        assert statuses[0] == SUCCESS and set(statuses) == {SUCCESS, OVERLOADED}


def test_connections_of_one_certificate_leave_descriptors_to_others(start_cluster):
    cluster = start_cluster(tls=True, servers=3, disks_per_server=1, racks=3, gateways=1)
    for name in ("acme", "beta"):
        create_tenant(cluster, name, "reader")
    resource.prlimit(cluster.get_process("gateway-0")["pid"], resource.RLIMIT_NOFILE, (512, 512))
    handles = [connect_export(cluster, "acme", "acme") for _ in range(128)]
    with pytest.raises(nbd.Error):
        connect_export(cluster, "acme", "acme")
    # The last connection has the smallest reservation.
    assert handles[-1].pread(32 * MIB, 0) == bytes(32 * MIB)
    connect_export(cluster, "beta", "beta").shutdown()
    handles.pop().shutdown()

    def can_connect():
        try:
            return connect_export(cluster, "acme", "acme")
        except nbd.Error:
            return None

    wait_until(can_connect, "a free connection")


def test_handshakes_of_one_host_leave_descriptors_to_others(start_cluster):
    cluster = start_cluster(tls=True, servers=3, disks_per_server=1, racks=3, gateways=1)
    create_tenant(cluster, "beta")
    gateway = cluster.get_process("gateway-0")
    resource.prlimit(gateway["pid"], resource.RLIMIT_NOFILE, (512, 512))
    with contextlib.ExitStack() as stack:
        greetings = [
            stack.enter_context(socket.create_connection(
                split_address(gateway["address"]), SOCKET_TIMEOUT, ("127.0.0.2", 0))).recv(1)
            for _ in range(130)]
        assert greetings == [b"N"] * 128 + [b""] * 2
        connect_export(cluster, "beta", "beta").shutdown()


def test_requests_that_wait_for_a_limit_leave_memory_to_others(cluster):
    create_tenant(cluster, "unlimited")
    cluster.create_volume("limited", 64 * MIB)
    cluster.run("volume", "limit", "limited", "--bandwidth=64KiB")
    handles = []
    for index in range(5):
        issue_certificate(cluster, "reader", f"limited-{index}", "--volume=limited")
        handles += [connect_export(cluster, "limited", f"limited-{index}") for _ in range(4)]
    # The further reads wait for 512 s each.
    handles[0].pread(32 * MIB, 0)
    cookies = [handle.aio_pread(nbd.Buffer(32 * MIB), 0) for handle in handles]
    other = connect_export(cluster, "unlimited", "unlimited")

    def wait_for_read(handle, cookie):
        def is_completed():
            for polled in (other, *handles):
                while polled.aio_in_flight() and polled.poll(0):
                    pass
            return handle.aio_command_completed(cookie)

        wait_until(is_completed, "a read")

    for _ in range(3):
        wait_for_read(other, other.aio_pread(nbd.Buffer(32 * MIB), 0))
    assert all(handle.aio_in_flight() for handle in handles)
    cluster.run("volume", "limit", "limited", "--bandwidth=0")
    for handle, cookie in zip(handles, cookies):
        wait_for_read(handle, cookie)


def test_zeroings_that_wait_for_a_limit_leave_memory_to_others(start_cluster):
    cluster = start_cluster(tls=True, servers=3, disks_per_server=1, racks=3, disk_size="1GiB",
                            gateways=1)
    handles = []

    def poll_handles():
        for handle in handles:
            while handle.aio_in_flight() and handle.poll(0):
                pass

    def queue_zeroings(name, request_count):
        handles.append(connect_export(cluster, name, name))
        for _ in range(request_count):
            handles[-1].aio_zero(16 * MIB, 0, flags=nbd.CMD_FLAG_NO_HOLE)
        poll_handles()

    create_tenant(cluster, "unlimited")
    for name in (f"limited-{index}" for index in range(6)):
        create_tenant(cluster, name)
        # Each zeroing takes 256 s, which exceeds the timeout of the reads.
        cluster.run("volume", "limit", name, "--bandwidth=64KiB")
        for _ in range(2):
            queue_zeroings(name, 16)
    # These take the headroom, because a name's connections after the 64th reserve only 128 KiB.
    for _ in range(72):
        queue_zeroings("limited-5", 1)
    other = connect_export(cluster, "unlimited", "unlimited")
    handles.append(other)
    for _ in range(3):
        cookie = other.aio_pread(nbd.Buffer(8 * MIB), 0)
        wait_until(lambda: poll_handles() or not other.aio_in_flight(), "a read")
        assert other.aio_command_completed(cookie)
    assert handles[0].aio_in_flight()


def test_opens_through_a_gateway_have_the_rate_of_their_certificate(cluster):
    create_tenant(cluster, "opener")
    start_time = time.monotonic()
    # A refusal counts too, and takes no round trip to a controller.
    handle = negotiate(cluster, "absent", "opener")
    for _ in range(2600):
        with pytest.raises(nbd.Error):
            handle.opt_info()
    assert time.monotonic() - start_time >= (2600 - 2000 - 1) / 200


def test_open_that_a_gateway_refuses_is_recorded(cluster):
    create_tenant(cluster, "intruder")
    with pytest.raises(nbd.Error):
        connect_export(cluster, "private", "intruder")
    (record,) = wait_until(lambda: cluster.run_json("audit", volume="private"), "the record")
    assert record["client"].startswith("intruder@") and record["via"].startswith("gateway-0@")
    assert record["action"] == "open" and "permission denied" in record["error"]


def test_each_hold_and_release_is_recorded(cluster):
    cluster.create_volume("held", MIB)
    cluster.run("snapshot", "create", "held/monday")
    actions = ["hold", "release"] * 3
    for action in actions:
        cluster.run("snapshot", action, "held/monday", "lawsuit")
    assert [record["action"] for record in cluster.run_json("audit", volume="held")][2:] == [
        f"snapshot {action}" for action in actions]


def test_name_of_a_group_lists_no_snapshots_of_its_volumes(cluster):
    issue_certificate(cluster, "reader", "outsider", "--prefix=outsider-")
    cluster.create_volume("member", MIB)
    cluster.run("snapshot", "create", "member/before-merger")
    cluster.run("group", "create", "outsider-group", "member")
    cluster.run("snapshot", "create", "outsider-group/monday")
    contexts = []
    negotiate(cluster, "member/monday", "operator").opt_list_meta_context(contexts.append)
    assert "qemu:dirty-bitmap:before-merger" in contexts
    with pytest.raises(nbd.Error):
        negotiate(cluster, "outsider-group/monday", "outsider").opt_list_meta_context(
            contexts.append)


def test_prefix_that_covers_another_by_accident_is_refused(cluster):
    issue_certificate(cluster, "reader", "north2", "--prefix=north2-")
    issue_certificate(cluster, "reader", "south", "--prefix=south")
    for prefix in ("north", "south2-"):
        assert_refused(cluster, "certificates", "issue", "client", "new", f"--prefix={prefix}",
                       message="overlaps")
    for index, prefix in enumerate(("north-", "north2-", "north2-lab-", "south")):
        issue_certificate(cluster, "client", f"disjoint-{index}", f"--prefix={prefix}")


def test_refused_revert_takes_no_snapshot(cluster):
    user = issue_certificate(cluster, "provisioner", "west", "--prefix=west-", "--quota=8MiB")
    user.run("volume", "create", "west-scans", "--size=1MiB")
    user.run("snapshot", "create", "west-scans/monday")
    assert_refused(user, "volume", "revert", "west-scans", "monday")
    assert [row["name"] for row in user.run_json("snapshot", "list")] == ["monday"]


def test_growths_that_the_quota_refuses_create_no_extents(start_cluster, tmp_path):
    cluster = start_cluster(tls=True, servers=3, disks_per_server=1, racks=3)
    user = issue_certificate(cluster, "provisioner", "east", "--prefix=east-", "--quota=5GiB")
    for index in range(9):
        user.run("volume", "create", f"east-{index}", "--size=1MiB", "--extent-size=1MiB")
    users = pin_running_controllers(user, tmp_path)

    def grow_volume(index):
        return users[index % len(users)].run("volume", "grow", f"east-{index}", "--size=4GiB",
                                             expected_status=None).returncode

    with ThreadPoolExecutor(9) as executor:
        assert sorted(executor.map(grow_volume, range(9))) == [0] + [1] * 8
    assert cluster.run_json("status")["extent_count"] == 4096 + 8


def test_growth_that_lacks_space_takes_nothing_from_the_quota(start_cluster):
    cluster = start_cluster(tls=True, servers=3, disks_per_server=1, racks=3, disk_size="256MiB")
    # The total space then suffices, so the refusal follows the charge.
    cluster.run("disk", "add", "--server=storage-0", "--size=1GiB")
    cluster.wait_until_healthy()
    user = issue_certificate(cluster, "provisioner", "east", "--prefix=east-", "--quota=320MiB")
    user.run("volume", "create", "east-a", "--size=8MiB", "--reserve")
    assert_refused(user, "volume", "grow", "east-a", "--size=300MiB", message="no space to reserve")

    def can_create():
        arguments = ("volume", "create", "east-b", "--size=32MiB")
        return user.run(*arguments, expected_status=None).returncode == 0

    # Another controller can still be running a duplicate of the growth.
    wait_until(can_create, "the end of the charge")
