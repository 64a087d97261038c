"""The NBD protocol of the gateway, as libnbd and a raw socket see it."""

import contextlib
import os
import socket
import ssl
import struct
import urllib.parse

import nbd
import pytest

from harness.cluster import BLOCK_SIZE, MIB
from harness.polling import wait_until
from harness.programs import run_program
from rpc_connection import create_tls_context, split_address
from volume_data import assert_contents, create_filled_volume

REQUEST_MAGIC = 0x25609513
HOLE_AND_ZERO = 3


def connect_unchecked(uri, structured_replies=True):
    """Returns a handle that sends even the requests that libnbd knows to be invalid."""
    handle = nbd.NBD()
    handle.set_strict_mode(0)
    handle.set_request_structured_replies(structured_replies)
    handle.add_meta_context("base:allocation")
    handle.connect_uri(uri)
    return handle


def get_error_name(function, *arguments):
    with pytest.raises(nbd.Error) as failure:
        function(*arguments)
    return failure.value.errno


def get_extents(handle, length, flags=0):
    extents = []
    handle.block_status(
        length, 0, lambda _context, _offset, entries, _error: extents.extend(entries), flags
    )
    return extents


def send_after_handshake(uri, data):
    """Sends `data` in the transmission phase, and returns all that the gateway sends in reply."""
    parts = urllib.parse.urlparse(uri)
    name = parts.path[1:].encode()
    with socket.create_connection((parts.hostname, parts.port), timeout=60) as connection:
        stream = connection.makefile("rb")
        assert stream.read(18) == b"NBDMAGICIHAVEOPT\0\3"
        connection.sendall(struct.pack(">I8sII", 3, b"IHAVEOPT", 1, len(name)) + name)
        assert len(stream.read(10)) == 10
        connection.sendall(data)
        connection.shutdown(socket.SHUT_WR)
        with contextlib.suppress(ConnectionResetError):
            return stream.read()
    return b""


@pytest.mark.parametrize("shared", [False, True])
def test_export_is_listed_and_advertises_its_features(module_cluster, shared):
    name = f"features-{int(shared)}"
    uri = module_cluster.create_volume(name, MIB, shared)
    handle = connect_unchecked(uri)
    assert handle.get_size() == MIB
    features = ["flush", "fua", "trim", "zero", "df", "cache", "multi_conn"]
    assert [feature for feature in features if not getattr(handle, f"can_{feature}")()] == []
    kinds = (nbd.SIZE_MINIMUM, nbd.SIZE_PREFERRED, nbd.SIZE_MAXIMUM)
    expected_sizes = [1, BLOCK_SIZE, 32 * MIB]
    assert [handle.get_block_size(kind) for kind in kinds] == expected_sizes
    assert f'export="{name}"' in run_program("nbdinfo", "--list", "--no-content", uri).stdout
    assert get_error_name(connect_unchecked, uri + "-missing") == "ENOENT"


@pytest.mark.parametrize("handshake_flags", [0, nbd.HANDSHAKE_FLAG_MASK])
def test_largest_request_round_trips(module_cluster, handshake_flags):
    """Without handshake flags, libnbd uses NBD_OPT_EXPORT_NAME and simple replies."""
    name = f"large-{handshake_flags}"
    handle = nbd.NBD()
    handle.set_handshake_flags(handshake_flags)
    handle.connect_uri(module_cluster.create_volume(name, 33 * MIB))
    contents = os.urandom(32 * MIB)
    handle.pwrite(contents, 7, nbd.CMD_FLAG_FUA)
    handle.flush()
    handle.cache(MIB, 0)
    is_equal = handle.pread(len(contents), 7) == contents
    assert is_equal
    module_cluster.run("volume", "delete", name, "--force", "--purge")


def test_block_status_follows_writes_and_trims(module_cluster):
    handle = connect_unchecked(module_cluster.create_volume("status", 4 * MIB))
    assert get_extents(handle, 4 * MIB) == [4 * MIB, HOLE_AND_ZERO]
    handle.pwrite(b"x" * 3 * BLOCK_SIZE, BLOCK_SIZE)
    handle.trim(BLOCK_SIZE, 2 * BLOCK_SIZE)
    assert get_extents(handle, 4 * BLOCK_SIZE) == [BLOCK_SIZE, HOLE_AND_ZERO, BLOCK_SIZE, 0] * 2
    assert get_extents(handle, MIB, nbd.CMD_FLAG_REQ_ONE) == [BLOCK_SIZE, HOLE_AND_ZERO]


@pytest.mark.parametrize(("offset", "length"), [(5, 7), (BLOCK_SIZE - 1, 4 * MIB + 2)])
def test_zeroing_with_no_hole_allocates_its_blocks(module_cluster, offset, length):
    handle = connect_unchecked(module_cluster.create_volume(f"no-hole-{offset}", 5 * MIB))
    handle.pwrite(b"xx", offset - 1)
    handle.pwrite(b"yy", offset + length - 1)
    handle.zero(length, offset, nbd.CMD_FLAG_NO_HOLE)
    contents = bytes(offset - 1) + b"x" + bytes(length) + b"y"
    assert_contents(handle, contents + bytes(5 * MIB - len(contents)))
    allocated_size = -(-len(contents) // BLOCK_SIZE) * BLOCK_SIZE
    assert get_extents(handle, 5 * MIB, nbd.CMD_FLAG_REQ_ONE) == [allocated_size, 0]
    module_cluster.run("volume", "delete", f"no-hole-{offset}", "--force", "--purge")


def test_rejected_request_is_logged(module_cluster):
    handle = connect_unchecked(module_cluster.create_volume("logged", MIB))
    assert get_error_name(handle.pread, 12345, MIB) == "EINVAL"
    log_path = module_cluster.directory / "gateway-0/process.log"
    wait_until(lambda: "length=12345 exceeds" in log_path.read_text(), "the log message")


def test_temporary_refusal_keeps_the_handshake_open(cluster):
    uri = cluster.create_volume("volume", MIB)
    controllers = cluster.list_process_names("controller")
    cluster.pause_processes(*controllers)
    handle = nbd.NBD()
    handle.set_opt_mode(True)
    handle.connect_uri(uri)
    assert get_error_name(handle.opt_go) == "ENOENT"
    cluster.resume_processes(*controllers)
    cluster.run("status", "--wait")
    handle.opt_go()
    handle.pwrite(b"a", 0)


@pytest.mark.parametrize("version", [ssl.TLSVersion.TLSv1_2, ssl.TLSVersion.TLSv1_3])
def test_gateway_closes_tls_before_the_socket(start_cluster, version):
    cluster = start_cluster(tls=True, servers=3, disks_per_server=1, racks=3, gateways=1)
    cluster.create_volume("volume", MIB)
    credentials = cluster.directory / "certificates/operator"
    context = create_tls_context(credentials, credentials)
    context.options &= ~ssl.OP_IGNORE_UNEXPECTED_EOF
    context.maximum_version = version
    abort = struct.pack(">8sII", b"IHAVEOPT", 2, 0)
    disconnect = struct.pack(">8sII6sIHHQQI", b"IHAVEOPT", 1, 6, b"volume", REQUEST_MAGIC, 0, 2, 0,
                             0, 0)
    for request, reply_size in (abort, 20), (disconnect, 10):
        address = split_address(cluster.get_process("gateway-0")["address"])
        connection = socket.create_connection(address)
        connection.recv(18, socket.MSG_WAITALL)
        connection.sendall(struct.pack(">I8sII", 3, b"IHAVEOPT", 5, 0))
        connection.recv(20, socket.MSG_WAITALL)
        # Without close_notify, the read raises SSLEOFError.
        with context.wrap_socket(connection, suppress_ragged_eofs=False) as secured:
            secured.sendall(request)
            assert len(secured.makefile("rb").read()) == reply_size


@pytest.mark.parametrize("structured_replies", [False, True])
def test_invalid_requests_get_errors_and_change_nothing(module_cluster, structured_replies):
    name = f"invalid-{int(structured_replies)}"
    contents = create_filled_volume(module_cluster, name, MIB)
    handle = connect_unchecked(module_cluster.get_uri(name), structured_replies)
    assert get_error_name(handle.pread, 2, MIB - 1) == "EINVAL"
    assert get_error_name(handle.pwrite, b"ab", MIB - 1) == "ENOSPC"
    assert get_error_name(handle.zero, 2 * MIB, 0) == "ENOSPC"
    assert get_error_name(handle.trim, 2 * MIB, 0) == "EINVAL"
    assert get_error_name(handle.pwrite, b"ab", 0, 1 << 9) == "EINVAL"
    assert get_error_name(handle.pwrite, bytes(33 * MIB), 0) == "EINVAL"
    assert_contents(handle, contents)


def test_malformed_frames_close_only_their_connection(module_cluster):
    contents = create_filled_volume(module_cluster, "malformed", MIB)
    uri = module_cluster.get_uri("malformed")
    other_handle = module_cluster.connect("malformed")

    def encode_write(magic, length):
        return struct.pack(">IHHQQI", magic, 0, 1, 9, 0, length)

    assert send_after_handshake(uri, encode_write(0x12345678, 2) + b"ab") == b""
    assert send_after_handshake(uri, encode_write(REQUEST_MAGIC, 2 * BLOCK_SIZE) + b"ab") == b""
    invalid_reply = struct.pack(">IIQ", 0x67446698, 22, 9)
    assert send_after_handshake(uri, encode_write(REQUEST_MAGIC, 0xFFFFFFFF)) == invalid_reply
    assert_contents(other_handle, contents)


def test_connections_of_one_gateway_are_one_writer(module_cluster):
    module_cluster.create_volume("multi", MIB)
    handles = [module_cluster.connect("multi") for _ in range(12)]
    for index, handle in enumerate(handles * 2):
        handle.pwrite(bytes([index]), index)
    assert handles[0].pread(24, 0) == bytes(range(24))
    assert get_error_name(module_cluster.connect("multi", gateway=1).pwrite, b"x", 0) == "EPERM"
    handles[5].pwrite(b"y", 0)
    module_cluster.connect("multi").pwrite(b"z", 1)
    assert handles[5].pread(2, 0) == b"yz"


def test_opened_volume_takes_new_connections_without_controllers(cluster):
    contents = create_filled_volume(cluster, "volume", MIB)
    uri = cluster.get_uri("volume")
    owner = connect_unchecked(uri)
    owner.pwrite(b"a", 0)
    cluster.kill_processes(*cluster.list_process_names("controller"))
    handle = connect_unchecked(uri)
    handle.pwrite(b"abc", 0)
    assert_contents(handle, b"abc" + contents[3:])


def test_requests_wait_for_a_server_but_not_for_failed_disks(start_cluster):
    cluster = start_cluster(servers=3, racks=3)
    cluster.create_volume("volume", MIB)
    handle = cluster.connect("volume")
    cluster.kill_processes("storage-0")
    cookie = handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(b"a" * BLOCK_SIZE)), 0)
    cluster.wait_for_disk_state(cluster.list_disk_ids("storage-0")[0], "offline")
    while handle.poll(2000):
        assert not handle.aio_command_completed(cookie)
    cluster.start_process("storage-0")
    while not handle.aio_command_completed(cookie):
        handle.poll(-1)
    assert_contents(handle, b"a" * BLOCK_SIZE)

    cluster.run("sim", "fail", *cluster.list_disk_ids())
    with pytest.raises(nbd.Error, match="EIO"):
        handle.pread(1, 0)
    with pytest.raises(nbd.Error, match="EIO"):
        handle.pwrite(b"b" * BLOCK_SIZE, 0)
