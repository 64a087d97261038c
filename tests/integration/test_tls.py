"""Authentication and authorization on a cluster with TLS."""

import os
import re
import shutil
import socket
import stat

import nbd
import pytest

from harness.cluster import BLOCK_SIZE, MIB
from harness.polling import wait_until
from harness.programs import EVAC_BINARY, run_evac, run_program
from conftest import open_cluster
from recorded_load import record_load
from role_methods import METHODS, PERMITTED_METHODS, SCORER_METHODS
from rpc_connection import (
    FENCED,
    INVALID_ARGUMENT,
    PERMISSION_DENIED,
    RETRY,
    SUCCESS,
    RpcConnection,
    create_tls_context,
    split_address,
)

SECRET = b"secret".ljust(BLOCK_SIZE, b".")
UINT64_MAX = 2**64 - 1


@pytest.fixture(scope="module")
def tls_cluster(tmp_path_factory):
    """The client alice may use the volumes own and reused; the volume other holds SECRET."""
    with open_cluster(tmp_path_factory.mktemp("tls"), tls=True) as cluster:
        for name in ("own", "other"):
            cluster.create_volume(name, "4MiB")
        cluster.connect("other").pwrite(SECRET, 0)
        cluster.run("certificates", "issue", "client", "alice", "--volume", "own", "reused", "new")
        cluster.run("certificates", "issue", "reader", "backup", "--volume", "own")
        cluster.run("certificates", "issue", "monitor", "prometheus")
        cluster.run("certificates", "issue", "scorer", "model")
        cluster.run("certificates", "issue", "provisioner", "acme", "--prefix=a-", "--quota=1GiB")
        yield cluster
        assert cluster.connect("other").pread(BLOCK_SIZE, 0) == SECRET


def get_credentials(cluster, identity):
    return cluster.directory / "certificates" / identity


def run_as_alice(cluster, *arguments, **options):
    return cluster.run(*arguments, "--cluster", get_credentials(cluster, "alice"), **options)


def connect_rpc(cluster, address, identity):
    credentials = get_credentials(cluster, identity) if identity else None
    context = create_tls_context(get_credentials(cluster, "operator"), credentials)
    return RpcConnection(address, context)


def connect_controller(cluster, identity):
    return connect_rpc(cluster, cluster.get_process("controller-0")["address"], identity)


def get_volume_id(cluster, name):
    return {row["name"]: int(row["id"]) for row in cluster.run_json("volume", "list")}[name]


def connect_replica(cluster, volume, identity):
    """Returns a connection to a replica of the first extent, and the fields of a ReplicaHeader."""
    location = cluster.locate_block(volume, 0)
    disk = cluster.get_disk(location["disks"][0])
    disk_number = int(disk["id"].removeprefix("disk-"))
    header = (disk_number, get_volume_id(cluster, volume), 0, location["epoch"], 0, 0)
    return connect_rpc(cluster, disk["address"], identity), header


def make_uri(cluster, volume, identity):
    address = cluster.get_process("gateway-0")["address"]
    return f"nbds://{address}/{volume}?tls-certificates={get_credentials(cluster, identity)}"


def test_keys_are_private(tls_cluster):
    for path in (tls_cluster.directory / "certificates").rglob("*"):
        if path.is_dir() or "key" in path.name:
            assert stat.S_IMODE(path.stat().st_mode) & 0o077 == 0, path


def test_qemu_writes_what_libnbd_reads(tls_cluster, tmp_path):
    data = os.urandom(4 * MIB)
    (tmp_path / "image").write_bytes(data)
    credentials = shutil.copytree(get_credentials(tls_cluster, "alice"), tmp_path / "a, b=c")
    arguments = run_evac("volume", "uri", "own", "--program", "qemu", "--cluster", credentials)
    run_program("qemu-img", "convert", "-n", tmp_path / "image", *arguments.stdout.splitlines())
    uri = run_as_alice(tls_cluster, "volume", "uri", "own", "--gateway", 1).stdout.strip()
    assert "with TLS" in run_program("nbdinfo", uri).stdout
    run_program("nbdcopy", uri, tmp_path / "copy")
    assert (tmp_path / "copy").read_bytes() == data


def test_fio_verifies_writes_after_the_suggested_link(tls_cluster, tmp_path):
    # In a user namespace the uid is not 0, so libnbd reads $HOME/.pki and not /etc/pki.
    def run_as_user(*command):
        return run_program(
            "unshare", "--map-user=1000", *command,
            environment={"HOME": str(tmp_path)}, working_directory=tmp_path,
        )

    credentials = get_credentials(tls_cluster, "alice")
    command = [EVAC_BINARY, "volume", "uri", "own", "--program", "fio", "--cluster", credentials]
    run_as_user("sh", "-c", run_as_user(*command).stderr.splitlines()[-1])
    result = run_as_user(*command)
    assert result.stderr == ""
    run_as_user(
        "fio", "--name=verify", "--ioengine=nbd", f"--uri={result.stdout.strip()}",
        "--rw=randwrite", "--bs=64k", "--size=4m", "--iodepth=8", "--verify=crc32c",
    )


@pytest.mark.parametrize("transport", ["library", "nbd"])
def test_bench_uses_client_credentials(tls_cluster, transport):
    options = ["bench", "--volume", "own", "--via", transport]
    run_as_alice(tls_cluster, *options, "--mode", "prefill")
    run_as_alice(tls_cluster, *options, "--prefilled", "--duration", "500ms")


def test_c_interface_uses_credentials(tls_cluster):
    program = EVAC_BINARY.with_name("library_c_example")
    assert "hell" in run_program(program, tls_cluster.directory).stdout
    result = run_program(program, get_credentials(tls_cluster, "alice"), expected_status=1)
    assert "permission denied" in result.stdout + result.stderr


def test_drain_and_fsck(tls_cluster):
    disk_id = tls_cluster.locate_block("other", 0)["disks"][0]
    tls_cluster.run("disk", "drain", disk_id, "--wait")
    assert disk_id not in tls_cluster.locate_block("other", 0)["disks"]
    assert tls_cluster.run_json("fsck")["errors"] == []


def test_recorded_history_is_valid_while_a_server_restarts(tls_cluster):
    with record_load(tls_cluster, 2 * MIB) as load:
        tls_cluster.kill_processes("storage-1")
        load.wait_for_progress()
        tls_cluster.start_process("storage-1")


def test_gateway_requires_tls_and_certificate(tls_cluster, tmp_path):
    address = tls_cluster.get_process("gateway-0")["address"]
    result = run_program("qemu-img", "info", f"nbd://{address}/own", expected_status=1)
    assert "requires TLS" in result.stderr
    old_client = nbd.NBD()
    old_client.set_handshake_flags(0)
    with pytest.raises(nbd.Error):
        old_client.connect_uri(f"nbd://{address}/own")
    shutil.copy(get_credentials(tls_cluster, "alice") / "ca-cert.pem", tmp_path)
    run_program("nbdinfo", f"nbds://{address}/own?tls-certificates={tmp_path}", expected_status=1)


def test_gateway_exports_only_permitted_volumes(tls_cluster):
    listing = run_program("nbdinfo", "--list", make_uri(tls_cluster, "own", "alice")).stdout
    assert re.findall(r'export="(\w+)"', listing) == ["own"]
    for volume, identity in [("other", "alice"), ("absent", "alice"), ("own", "storage-0")]:
        uri = make_uri(tls_cluster, volume, identity)
        handle = nbd.NBD()
        handle.set_uri_allow_local_file(True)
        with pytest.raises(nbd.Error, match="policy"):
            handle.connect_uri(uri)


def test_client_sees_only_its_volumes_and_runs_no_operator_command(tls_cluster):
    assert "other" not in run_as_alice(tls_cluster, "volume", "list").stdout
    for command in ["status", "disk list", "volume delete own", "volume create new --size 1MiB"]:
        result = run_as_alice(tls_cluster, *command.split(), expected_status=1)
        assert re.search("permission denied.* needs role .*operator", result.stderr)


@pytest.mark.parametrize("identity", PERMITTED_METHODS)
@pytest.mark.parametrize("server", ["controller-0", "storage-0"])
def test_roles_call_only_their_methods(tls_cluster, server, identity):
    connection = connect_rpc(tls_cluster, tls_cluster.get_process(server)["address"], identity)
    # No request decodes from this body, so a permitted method fails with INVALID_ARGUMENT.
    statuses = {name: connection.call(number, 2**70) for name, number in METHODS.items()}
    permitted = PERMITTED_METHODS[identity]
    if identity == server == "controller-0":
        permitted = permitted | SCORER_METHODS
    assert statuses == {
        name: INVALID_ARGUMENT if name in permitted else PERMISSION_DENIED for name in METHODS
    }


@pytest.mark.parametrize("volume, expected", [("new", SUCCESS), ("denied", PERMISSION_DENIED)])
def test_storage_server_checks_volume(tls_cluster, volume, expected):
    tls_cluster.create_volume(volume, "1MiB")
    connection, header = connect_replica(tls_cluster, volume, "alice")
    assert connection.call(METHODS["read_block"], *header, 0, False, 0, 4096) == expected
    assert connection.call(METHODS["get_table"], *header, 0, 16, 0) == expected
    assert connection.call(METHODS["resolve_block"], *header, 0, False) == expected
    # The check of the volume precedes that of the writer's generation.
    zero_block = (0, 0, 1, 0, 0)
    status = connection.call(METHODS["write_block"], *header, *zero_block)
    assert status == (FENCED if expected == SUCCESS else expected)
    tls_cluster.run("volume", "delete", volume, "--purge")


def test_former_replica_does_not_disclose_the_entry_of_another_volume(tls_cluster):
    connection, header = connect_replica(tls_cluster, "other", "alice")
    disk_id = f"disk-{header[0]}"
    tls_cluster.run("disk", "drain", disk_id, "--wait")
    wait_until(lambda: tls_cluster.get_disk(disk_id)["used_bytes"] == 0, "the release of copies")
    status = connection.call(METHODS["read_block"], *header, 0, False, 0, 4096)
    tls_cluster.run("disk", "undrain", disk_id)
    assert status == PERMISSION_DENIED


def test_restarted_server_checks_volume_without_controllers(tls_cluster):
    server = tls_cluster.get_disk(tls_cluster.locate_block("other", 0)["disks"][0])["server"]
    tls_cluster.kill_processes(server)
    tls_cluster.start_all()
    tls_cluster.wait_until_healthy()
    replicas = {name: connect_replica(tls_cluster, name, "alice") for name in ("own", "other")}
    controllers = tls_cluster.list_process_names("controller")
    tls_cluster.pause_processes(*controllers)
    try:
        statuses = {
            name: connection.call(METHODS["read_block"], *header, 0, False, 0, 4096)
            for name, (connection, header) in replicas.items()
        }
    finally:
        tls_cluster.resume_processes(*controllers)
    assert statuses == {"own": SUCCESS, "other": PERMISSION_DENIED}


def test_refused_request_does_not_fence_the_writer(tls_cluster):
    writer = tls_cluster.connect("other")
    writer.pwrite(SECRET, 0)
    connection, header = connect_replica(tls_cluster, "other", "alice")
    zero_block = (0, UINT64_MAX, 1, 0, 0)
    status = connection.call(METHODS["write_block"], *header[:-1], UINT64_MAX, *zero_block)
    assert status == PERMISSION_DENIED
    writer.pwrite(SECRET, 0)


def test_controller_checks_volume(tls_cluster):
    connection = connect_controller(tls_cluster, "alice")
    for volume, is_denied in [("own", False), ("other", True)]:
        volume_id = get_volume_id(tls_cluster, volume)
        # The volume, a token, an activation id, an empty client identity and no hosts.
        session = [volume_id, 1, 1, 0, 0, 1, "", "", 0]
        for method, fields in {
            "open_volume": [volume],
            "activate_session": [*session, 0, False],
            "claim_volume": [*session, 0, 1, 0, False],
            "raise_barrier": [*session, 0],
            "release_volume": [*session, False],
            "lookup_extents": [volume_id, 0, 1, 0],
            "replace_replica": [volume_id, 0, 0, 0, 1, 0, 0],
        }.items():
            status = connection.call(METHODS[method], *fields)
            assert status != INVALID_ARGUMENT
            assert (status == PERMISSION_DENIED) == is_denied, (method, volume)


def test_access_follows_the_name_after_deletion(tls_cluster):
    for name, expected in [("reused", SUCCESS), ("next", PERMISSION_DENIED), ("reused", SUCCESS)]:
        tls_cluster.create_volume(name, "1MiB")
        tls_cluster.connect(name).pwrite(SECRET, 0)
        connection, header = connect_replica(tls_cluster, name, "alice")
        assert connection.call(METHODS["read_block"], *header, 0, False, 0, 4096) == expected
        tls_cluster.run("volume", "delete", name, "--force")
        request = (METHODS["read_block"], *header, 0, False, 0, 4096)
        wait_until(lambda: connection.call(*request) == PERMISSION_DENIED, "a refusal in the trash")


def test_out_of_range_fields_are_refused(tls_cluster):
    replica, header = connect_replica(tls_cluster, "own", "alice")
    assert replica.call(METHODS["get_table"], *header, 0, 0, 1) == PERMISSION_DENIED
    future_header = (*header[:3], UINT64_MAX, UINT64_MAX, 0)
    assert replica.call(METHODS["read_block"], *future_header, 0, False, 0, 4096) == RETRY
    controller = connect_controller(tls_cluster, "alice")
    assert controller.call(METHODS["report_latency"], 1, 100, 0) == SUCCESS
    assert controller.call(METHODS["report_latency"], 2, 1, UINT64_MAX, 0) == INVALID_ARGUMENT


def test_storage_server_registers_only_under_its_name(tls_cluster):
    connection = connect_controller(tls_cluster, "storage-0")
    fields = ("storage-1", "rack", 0, "address", 0, 0, 0, 0, 0)
    assert connection.call(METHODS["register_disks"], *fields) == PERMISSION_DENIED


@pytest.mark.parametrize("server", ["controller-0", "storage-0"])
def test_server_requires_certificate_of_its_authority(tls_cluster, server):
    address = tls_cluster.get_process(server)["address"]
    with pytest.raises(OSError):
        RpcConnection(address, None).call(METHODS["list_volumes"])
    for identity in (None, "etcd-0"):
        with pytest.raises(OSError):
            connect_rpc(tls_cluster, address, identity).call(METHODS["list_volumes"])


def test_client_checks_the_role_of_controllers(tls_cluster, tmp_path):
    storage, controller = (
        tls_cluster.get_process(name)["address"] for name in ("storage-0", "controller-0")
    )
    path = tmp_path / "client.toml"
    certificates = f'certificates = "{get_credentials(tls_cluster, "operator")}"'
    path.write_text(f'controllers = ["{storage}"]\n{certificates}')
    result = run_evac("status", "--cluster", path, expected_status=1)
    assert "has role=storage, expected controller" in result.stderr
    path.write_text(f'controllers = ["{storage}", "{controller}"]\n{certificates}')
    for _ in range(8):
        run_evac("status", "--cluster", path)


def test_client_without_certificates_is_told_to_configure_them(tls_cluster, tmp_path):
    address = tls_cluster.get_process("controller-0")["address"]
    (tmp_path / "client.toml").write_text(f'controllers = ["{address}"]')
    result = run_evac("status", "--cluster", tmp_path, expected_status=1)
    assert "set `certificates`" in result.stderr


def test_etcd_admits_only_controllers_and_members(tls_cluster):
    address = tls_cluster.get_process("etcd-0")["address"]
    assert tls_cluster.run_etcdctl(address, "get", "key").returncode == 0
    host, client_port = split_address(address)
    members = get_credentials(tls_cluster, "etcd-0")

    def fetch_version(port, identity):
        context = create_tls_context(members, identity and get_credentials(tls_cluster, identity))
        with context.wrap_socket(socket.create_connection((host, port), 30)) as connection:
            connection.sendall(b"GET /version HTTP/1.0\r\n\r\n")
            return connection.recv(4096)

    for port in (client_port, client_port + 1):
        assert b"200 OK" in fetch_version(port, "etcd-1")
        for identity in (None, "alice", "operator", "storage-0", "gateway-0"):
            with pytest.raises(OSError):
                fetch_version(port, identity)
