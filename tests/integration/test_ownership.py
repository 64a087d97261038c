"""Owners, fences and read-only exports, through NBD. Each loopback address stands for a host."""

import socket
import ssl
import struct
from concurrent.futures import ThreadPoolExecutor

import nbd
import pytest

from harness.cluster import BLOCK_SIZE
from harness.polling import wait_until
from rpc_connection import split_address
from volume_data import wait_for_all_controllers

HOST_A, HOST_B = "127.0.0.2", "127.0.0.3"
WRITE, DISCONNECT = 1, 2


def open_socket(cluster, host, gateway=0):
    address = split_address(cluster.get_process(f"gateway-{gateway}")["address"])
    return socket.create_connection(address, source_address=(host, 0))


def connect_from(cluster, host, volume, gateway=0):
    handle = nbd.NBD()
    handle.set_export_name(volume)
    handle.connect_socket(open_socket(cluster, host, gateway).detach())
    return handle


def connect_uri(cluster, *arguments):
    handle = nbd.NBD()
    handle.set_uri_allow_local_file(True)
    handle.set_strict_mode(0)
    handle.connect_uri(cluster.run("volume", "uri", *arguments).stdout.strip())
    return handle


def connect_raw(cluster, volume):
    connection = open_socket(cluster, HOST_A)
    connection.recv(18, socket.MSG_WAITALL)
    connection.sendall(struct.pack(">I8sII", 3, b"IHAVEOPT", 1, len(volume)) + volume.encode())
    connection.recv(10, socket.MSG_WAITALL)
    return connection


def encode_request(command, payload=b""):
    return struct.pack(">IHHQQI", 0x25609513, 0, command, 1, 0, len(payload)) + payload


def write_block(handle, value, index=0):
    handle.pwrite(value * BLOCK_SIZE, index * BLOCK_SIZE)


def assert_write_refused(handle):
    with pytest.raises(nbd.Error) as refusal:
        write_block(handle, b"X")
    assert refusal.value.errno == "EPERM"


def test_second_host_writes_only_after_clean_close(module_cluster):
    cluster = module_cluster
    cluster.create_volume("handover", "4MiB")
    owner, other = (connect_from(cluster, host, "handover") for host in (HOST_A, HOST_B))
    write_block(owner, b"A")
    assert_write_refused(other)
    wait_for_all_controllers(
        cluster,
        lambda client: len(client.run_json("volume", "show", "handover")["connections"]) == 2,
        "two connections")
    shown = cluster.run_json("volume", "show", "handover")
    assert (shown["owner"], shown["used_bytes"]) == (HOST_A, BLOCK_SIZE)
    assert [connection["client"] for connection in shown["connections"]] == [HOST_A, HOST_B]

    owner.shutdown()
    assert cluster.run_json("volume", "show", "handover")["owner"] is None
    assert_write_refused(other)
    assert other.pread(1, 0) == b"A"
    write_block(connect_from(cluster, HOST_B, "handover"), b"B")


@pytest.mark.parametrize("restarts_controllers", [False, True])
def test_idle_connection_through_another_gateway_never_writes(cluster, restarts_controllers):
    cluster.create_volume("scans", "4MiB")
    writer, idle = (connect_from(cluster, HOST_A, "scans", gateway) for gateway in (0, 1))
    write_block(writer, b"A")
    if restarts_controllers:
        controllers = cluster.list_process_names("controller")
        cluster.kill_processes(*controllers)
        cluster.start_process(controllers[0])
    writer.shutdown()
    wait_until(lambda: cluster.run_json("volume", "show", "scans")["owner"] is None, "the release")
    assert_write_refused(idle)
    successor = connect_from(cluster, HOST_B, "scans")
    write_block(successor, b"B")
    assert_write_refused(idle)
    idle.shutdown()
    assert cluster.run_json("volume", "show", "scans")["owner"] == HOST_B
    assert successor.pread(1, 0) == b"B"


def test_idle_connection_of_the_writing_session_keeps_ownership(module_cluster):
    cluster = module_cluster
    cluster.create_volume("siblings", "4MiB")
    writer, idle = (connect_from(cluster, HOST_A, "siblings") for _ in range(2))
    write_block(writer, b"A")
    writer.shutdown()
    assert cluster.run_json("volume", "show", "siblings")["owner"] == HOST_A
    assert_write_refused(connect_from(cluster, HOST_B, "siblings"))
    idle.shutdown()
    assert cluster.run_json("volume", "show", "siblings")["owner"] is None


def test_new_session_replaces_the_writer_of_a_silent_gateway(cluster):
    cluster.create_volume("scans", "4MiB")
    former = connect_from(cluster, HOST_A, "scans")
    write_block(former, b"A")
    cluster.pause_processes("gateway-0")
    assert_write_refused(connect_from(cluster, HOST_B, "scans", gateway=1))
    successor = connect_from(cluster, HOST_A, "scans", gateway=1)
    write_block(successor, b"B")
    cluster.resume_processes("gateway-0")
    assert_write_refused(former)
    assert successor.pread(1, 0) == b"B"


def test_fence_outlasts_restart_until_unfence(cluster):
    cluster.create_volume("scans", "4MiB")
    evicted = connect_from(cluster, HOST_A, "scans")
    write_block(evicted, b"A")
    cluster.run("volume", "fence", "scans")
    assert_write_refused(evicted)
    write_block(connect_from(cluster, HOST_B, "scans", gateway=1), b"B")

    cluster.stop_all()
    cluster.start_all()
    shown = cluster.run_json("volume", "show", "scans")
    assert (shown["owner"], shown["fenced_owners"]) == (HOST_B, [HOST_A])
    owner = connect_from(cluster, HOST_B, "scans")
    write_block(owner, b"C")
    owner.shutdown()
    assert_write_refused(connect_from(cluster, HOST_A, "scans"))

    assert HOST_A in cluster.run("volume", "unfence", "scans", HOST_B, expected_status=1).stderr
    cluster.run("volume", "unfence", "scans", HOST_A)
    write_block(connect_from(cluster, HOST_A, "scans"), b"D")
    kinds = [event["kind"] for event in cluster.run_json("events") if HOST_A in event["message"]]
    assert sorted(kinds) == ["fenced", "owned", "owned", "unfenced"]


def test_write_refused_during_takeover_is_never_read(cluster):
    cluster.create_volume("scans", "4MiB")
    former = cluster.connect("scans", 0)
    write_block(former, b"A")
    server = cluster.get_disk(cluster.locate_block("scans", 0)["disks"][0])["server"]
    cluster.pause_processes(server)
    cluster.run("volume", "fence", "scans")
    assert_write_refused(former)
    cluster.resume_processes(server)
    owner = connect_from(cluster, HOST_B, "scans", gateway=1)
    assert {bytes(handle.pread(1, 0)) for handle in (former, owner) * 100} == {b"A"}
    write_block(owner, b"B", 1)
    assert {bytes(handle.pread(1, 0)) for handle in (former, owner) * 100} == {b"A"}


@pytest.mark.parametrize("shared", [False, True])
def test_write_behind_shutdown_needs_disconnect_request(module_cluster, shared):
    cluster = module_cluster
    name = f"abandoned-{shared}"
    cluster.create_volume(name, "4MiB", shared)
    live = connect_from(cluster, HOST_A, name)
    for ending, expected in ((b"", b"B"), (encode_request(DISCONNECT), b"A")):
        write_block(live, b"B")
        with connect_raw(cluster, name) as abandoned:
            # The pause delivers the request together with the end of the stream.
            cluster.pause_processes("gateway-0")
            abandoned.sendall(encode_request(WRITE, b"A" * BLOCK_SIZE) + ending)
            abandoned.shutdown(socket.SHUT_WR)
            cluster.resume_processes("gateway-0")
            while abandoned.recv(BLOCK_SIZE):
                pass
        assert live.pread(BLOCK_SIZE, 0)[:1] == expected


def test_read_only_export_takes_no_ownership(module_cluster):
    module_cluster.create_volume("viewed", "4MiB")
    viewer = connect_uri(module_cluster, "viewed", "--read-only")
    assert viewer.is_read_only()
    assert_write_refused(viewer)
    write_block(connect_from(module_cluster, HOST_A, "viewed"), b"A")
    assert viewer.pread(1, 0) == b"A"


def test_certificates_name_owners_and_readers(start_cluster):
    cluster = start_cluster(tls=True)
    cluster.create_volume("scans", "4MiB")
    certificates = cluster.directory / "certificates"
    handles = {}
    for role, name in (("client", "first"), ("client", "second"), ("reader", "backup")):
        cluster.run("certificates", "issue", role, name, "--volume", "scans", "hot")
        handles[name] = connect_uri(cluster, "scans", "--cluster", certificates / name)
    assert handles["backup"].is_read_only()
    assert_write_refused(handles["backup"])
    write_block(handles["first"], b"A")
    assert_write_refused(handles["second"])
    assert cluster.run_json("volume", "show", "scans")["owner"] == "first@127.0.0.1"
    assert handles["backup"].pread(1, 0) == b"A"

    # These reads meet writes in progress, which a reader cannot write back.
    cluster.create_volume("hot", "4MiB")
    load = ["bench", "--volume=hot", "--pattern=hot", "--duration=2s", "--concurrent-writers"]
    with ThreadPoolExecutor() as executor:
        writer = executor.submit(cluster.run, *load, "--read-share=0")
        report = cluster.run_json(*load, "--read-share=1", "--cluster", certificates / "backup")
        writer.result()
    assert report["errors"] == 0

    # nbd-client offers only TLS 1.2.
    context = ssl.create_default_context(cafile=certificates / "first/ca-cert.pem")
    context.load_cert_chain(
        certificates / "first/client-cert.pem", certificates / "first/client-key.pem"
    )
    context.maximum_version = ssl.TLSVersion.TLSv1_2
    connection = open_socket(cluster, HOST_A)
    connection.recv(18, socket.MSG_WAITALL)
    connection.sendall(struct.pack(">I8sII", 3, b"IHAVEOPT", 5, 0))
    connection.recv(20, socket.MSG_WAITALL)
    with context.wrap_socket(connection, server_hostname="127.0.0.1") as secured:
        secured.sendall(struct.pack(">8sII", b"IHAVEOPT", 1, 5) + b"scans")
        assert struct.unpack(">QH", secured.recv(10))[0] == handles["first"].get_size()


def test_connection_opened_without_controllers_only_reads(cluster):
    cluster.create_volume("scans", "4MiB")
    former = connect_from(cluster, HOST_A, "scans")
    write_block(former, b"A")
    former.shutdown()
    controllers = cluster.list_process_names("controller")
    cluster.pause_processes(*controllers)
    reader = connect_from(cluster, HOST_A, "scans")
    assert reader.pread(1, 0) == b"A"
    cluster.resume_processes(*controllers)
    cluster.run("status", "--wait")
    later = connect_from(cluster, HOST_A, "scans", gateway=1)
    assert_write_refused(reader)
    reader.shutdown()
    write_block(later, b"B")
