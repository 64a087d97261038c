"""Limits of volumes, and certificates for a prefix of their names."""

import time
from concurrent.futures import ThreadPoolExecutor

import nbd
import pytest

from conftest import open_cluster
from harness.cluster import BLOCK_SIZE, MIB, Cluster
from harness.polling import wait_until
from volume_data import pin_running_controllers


@pytest.fixture(scope="module")
def tls_cluster(tmp_path_factory):
    with open_cluster(tmp_path_factory.mktemp("tenants"), tls=True, servers=3, racks=3) as cluster:
        yield cluster


def issue_certificate(cluster, role, name, *options):
    cluster.run("certificates", "issue", role, name, *options)
    return Cluster(cluster.directory / "certificates" / name / "client.toml")


def connect_as(user, volume):
    handle = nbd.NBD()
    handle.set_uri_allow_local_file(True)
    handle.connect_uri(user.get_uri(volume))
    return handle


def assert_refused(user, *arguments, message="permission denied"):
    assert message in user.run(*arguments, expected_status=1).stderr


def test_limit_delays_requests_until_it_is_removed(tls_cluster):
    tls_cluster.create_volume("limited", 64 * MIB)
    tls_cluster.run("volume", "limit", "limited", "--iops=20")
    volume = tls_cluster.run_json("volume", "limit", "limited", bandwidth="1GiB/s")
    assert (volume["iops_limit"], volume["bandwidth_limit_bytes"]) == (20, 1024 * MIB)
    handle = tls_cluster.connect("limited")
    start_time = time.monotonic()
    for index in range(12):
        handle.pwrite(bytes([index]) * 512, 0)
        assert handle.pread(512, 0) == bytes([index]) * 512
    assert time.monotonic() - start_time >= 1
    handle.shutdown()

    # After the first read, the write would wait for 512 s.
    tls_cluster.run("volume", "limit", "limited", "--iops=0", "--bandwidth=64KiB")
    handle = tls_cluster.connect("limited")
    handle.pread(32 * MIB, 0)
    cookie = handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(b"x" * 512)), 0)
    handle.poll(500)
    assert not handle.aio_command_completed(cookie)
    tls_cluster.run("volume", "limit", "limited", "--bandwidth=0")
    wait_until(lambda: handle.poll(100) >= 0 and handle.aio_command_completed(cookie), "the write")
    assert handle.pread(512, 0) == b"x" * 512


@pytest.mark.parametrize("options", [[], ["--iops=-1"], ["--bandwidth=100"], ["--bandwidth=1MB"]])
def test_invalid_limit_is_a_usage_error(tls_cluster, options):
    tls_cluster.run("volume", "limit", "limited", *options, expected_status=2)


def test_provisioner_manages_only_its_prefix_within_its_quota(tls_cluster):
    tls_cluster.create_volume("other", MIB)
    provisioner = issue_certificate(tls_cluster, "provisioner", "acme", "--prefix=acme-",
                                    "--quota=16MiB")
    client = issue_certificate(tls_cluster, "client", "acme-host", "--prefix=acme-")
    provisioner.run("volume", "create", "acme-1", "--size=4MiB")
    provisioner.run("volume", "create", "acme-2", "--size=4MiB")
    provisioner.run("volume", "grow", "acme-1", "--size=8MiB")
    assert [row["name"] for row in provisioner.run_json("volume", "list")] == ["acme-1", "acme-2"]
    assert_refused(provisioner, "volume", "create", "acme", "--size=1MiB")
    assert_refused(provisioner, "volume", "grow", "other", "--size=2MiB", message="does not exist")
    assert_refused(provisioner, "volume", "create", "acme-3", "--size=5MiB", message="quota=16MiB")
    assert_refused(provisioner, "volume", "grow", "acme-2", "--size=9MiB", message="quota=16MiB")
    assert_refused(provisioner, "volume", "limit", "acme-1", "--iops=0")
    with pytest.raises(nbd.Error):
        connect_as(provisioner, "acme-1")

    handle = connect_as(client, "acme-1")
    handle.pwrite(b"x" * BLOCK_SIZE, 0)
    handle.shutdown()
    assert [row["name"] for row in client.run_json("volume", "list")] == ["acme-1", "acme-2"]
    assert_refused(client, "volume", "create", "acme-3", "--size=1MiB")

    provisioner.run("snapshot", "create", "acme-1/daily", "--keep=1d")
    assert [row["name"] for row in provisioner.run_json("snapshot", "list")] == ["daily"]
    assert_refused(provisioner, "snapshot", "create", "acme-1/locked", "--lock=1d")
    assert_refused(provisioner, "snapshot", "delete", "acme-1/daily")
    tls_cluster.run("group", "create", "acme-group", "acme-1", "other")
    for target in ("other", "acme-group"):
        assert_refused(provisioner, "snapshot", "create", f"{target}/weekly")
    tls_cluster.run("group", "delete", "acme-group")

    for flag in ("--purge", "--force"):
        assert_refused(provisioner, "volume", "delete", "acme-2", flag)
    provisioner.run("volume", "delete", "acme-2")
    assert_refused(provisioner, "volume", "purge", "acme-2")
    assert_refused(provisioner, "volume", "create", "acme-3", "--size=8MiB", message="in the trash")
    tls_cluster.run("volume", "purge", "acme-2")
    tls_cluster.run("certificates", "renew", "acme")
    provisioner.run("volume", "create", "acme-3", "--size=8MiB")
    assert_refused(provisioner, "volume", "create", "acme-4", "--size=1MiB", message="quota=16MiB")


def test_concurrent_commands_on_all_controllers_stay_within_the_quota(tls_cluster, tmp_path):
    provisioner = issue_certificate(tls_cluster, "provisioner", "race", "--prefix=race-",
                                    "--quota=12MiB")
    for index in range(6):
        provisioner.run("volume", "create", f"race-{index}", "--size=1MiB")
    users = pin_running_controllers(provisioner, tmp_path)

    def add_two_mebibytes(index):
        action, size = ("grow", "3MiB") if index < 6 else ("create", "2MiB")
        return users[index % len(users)].run("volume", action, f"race-{index}", "--size", size,
                                             expected_status=None)

    with ThreadPoolExecutor(12) as executor:
        results = list(executor.map(add_two_mebibytes, range(12)))
    errors = [result.stderr for result in results if result.returncode != 0]
    assert len(errors) == 9 and all("quota=12MiB" in error for error in errors), errors
    assert sum(row["size_bytes"] for row in provisioner.run_json("volume", "list")) == 12 * MIB


@pytest.mark.parametrize("arguments", [
    ["provisioner", "--prefix=a-"],
    ["provisioner", "--quota=1GiB"],
    ["provisioner", "--prefix=a*", "--quota=1GiB"],
    ["provisioner", "--prefix=a-", "--quota=1GiB", "--volume=b"],
    ["client", "--prefix=a-", "--quota=1GiB"],
    ["operator", "--prefix=a-"],
])
def test_options_must_suit_the_role(tls_cluster, arguments):
    tls_cluster.run("certificates", "issue", arguments[0], "invalid", *arguments[1:],
                    expected_status=2)
