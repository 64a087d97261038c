"""Every method of every restricted role, against a volume or a session of another certificate."""

import re

import nbd
import pytest

from conftest import open_cluster
from harness.cluster import BLOCK_SIZE, MIB
from harness.polling import wait_until
from role_methods import METHODS, PERMITTED_METHODS
from rpc_connection import INVALID_ARGUMENT, PERMISSION_DENIED, SUCCESS, encode_fields
from test_tenants import issue_certificate
from test_tls import connect_controller, connect_replica, get_volume_id, make_uri

NAME = "beta-scans"
DATA = b"beta".ljust(BLOCK_SIZE, b".")
# The keys of PERMITTED_METHODS, by role.
RESTRICTED_IDENTITIES = {"client": "alice", "reader": "backup", "provisioner": "acme"}
# These select no volume, or omit those of other tenants from their response.
FILTERING_METHODS = {
    "list_volumes", "list_volume_usage", "list_revoked_serials", "lookup_disks", "report_latency",
    "report_sessions", "await_read_start", "cancel_read",
}
# Each byte of a zero `double` has the encoding of the integer 0.
ZERO_DOUBLE = [0] * 8


def list_replica_requests(header):
    zero_block = (0, 0, 1, 0, 0)
    read = (0, False, 0, 4096)
    return {name: (*header, *fields) for name, fields in {
        "read_block": read,
        "read_range": (*read, 0, 0),
        "await_read_start": (1,),
        "cancel_read": (1,),
        "prefetch_blocks": (0, 1),
        # The tagged field asks for the volume's record, which accompanies a newer entry.
        "get_table": (0, 16, 0, 0, 11, b"\x01"),
        "write_block": zero_block,
        "write_range": (1, *zero_block),
        "lease_space": (0, 1, 0, 1, 0),
        "reserve_version": (0, 1, False, 0, 0),
        "write_shared_range": (0, 1, 0, 1, 1, *zero_block),
        "resolve_block": (0, False),
        "resolve_extent": (),
        "offer_entry": (1, 1, 2, 3, False, 0, 0),
    }.items()}


def list_controller_requests(volume_id):
    # The volume, a token, an activation id, an empty client identity and no hosts.
    session = (volume_id, 1, 1, 0, 0, 1, "", "", 0)
    return {
        "open_volume": (NAME,),
        "activate_session": (*session, 0, False),
        "claim_volume": (*session, 0, 1, 0, False),
        "raise_barrier": (*session, 0),
        "release_volume": (*session, False),
        "report_sessions": (0, 1, 1, volume_id, "", "", True, 1, 0, False),
        "lookup_extents": (volume_id, 0, 1, 0),
        "lookup_disks": (1, 1),
        "replace_replica": (volume_id, 0, 0, 0, 1, 0, 0),
        "report_latency": (0, 0),
        "share_limits": (volume_id, *ZERO_DOUBLE, *ZERO_DOUBLE),
        "list_volumes": (),
        "list_volume_usage": (),
        "list_revoked_serials": (),
        "list_snapshots": (NAME,),
        "hold_snapshots": (1, volume_id, 0, 1, "hold", False),
        "report_layer": (volume_id, 0, 1, 0, 0, 0),
        "create_volume": (NAME, MIB, False, 0, 1),
        "grow_volume": (volume_id, MIB),
        "delete_volume": (volume_id,),
        "create_snapshot": (NAME, "monday", 0, 1, 0, 0, 10**9, False),
    }


# It selects no volume, and responds only after 30 s or at the boundary of a snapshot.
UNCALLED_METHODS = {"watch_layers"}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("isolation")
    with open_cluster(directory, tls=True, servers=3, disks_per_server=1, racks=3) as cluster:
        cluster.create_volume(NAME, MIB)
        for prefix in ("acme-", "beta-"):
            for role in RESTRICTED_IDENTITIES:
                quota = ["--quota=1GiB"] if role == "provisioner" else []
                issue_certificate(cluster, role, prefix + role, f"--prefix={prefix}", *quota)
        yield cluster


@pytest.fixture(scope="module")
def writer(cluster):
    """Yields the export name of a running writer, and checks that it can still write."""
    user = issue_certificate(cluster, "client", "database", f"--volume={NAME}")
    export_name = get_export_name(user)
    handle = connect_export(cluster, export_name, "database")
    handle.pwrite(DATA, 0)
    yield export_name
    handle.pwrite(DATA, BLOCK_SIZE)
    assert handle.pread(BLOCK_SIZE, 0) == DATA


def get_export_name(user, *options, volume=NAME):
    output = user.run("volume", "uri", volume, "--program=qemu-system", *options).stdout
    return re.search(rf"{volume}@[0-9a-f.]+", output)[0]


def connect_export(cluster, export_name, identity):
    handle = nbd.NBD()
    handle.set_uri_allow_local_file(True)
    handle.connect_uri(make_uri(cluster, export_name, identity))
    return handle


def call_permitted_methods(cluster, role, prefix):
    """Returns the status and the body of each method's response."""
    identity = prefix + role
    replica, (disk, volume_id, index, _, *rest) = connect_replica(cluster, NAME, identity)
    controller = connect_controller(cluster, identity)
    stale_header = (disk, volume_id, index, 0, *rest)
    requests = {
        name: (connection, fields)
        for connection, table in ((replica, list_replica_requests(stale_header)),
                                  (controller, list_controller_requests(volume_id)))
        for name, fields in table.items()
    }
    responses = {}
    for name in sorted(PERMITTED_METHODS[RESTRICTED_IDENTITIES[role]] - UNCALLED_METHODS):
        assert name in requests, f"method={name} needs a request in this file"
        connection, fields = requests[name]
        responses[name] = connection.call(METHODS[name], *fields), connection.last_body
    return responses


@pytest.mark.parametrize("role", RESTRICTED_IDENTITIES)
def test_no_method_reaches_the_volume_of_another_tenant(cluster, writer, role):
    responses = call_permitted_methods(cluster, role, "acme-")
    assert {name: status for name, (status, _) in responses.items()} == {
        name: SUCCESS if name in FILTERING_METHODS else PERMISSION_DENIED for name in responses
    }
    encoded_id = encode_fields(get_volume_id(cluster, NAME))
    assert [name for name, (_, body) in responses.items()
            if NAME.encode() in body or encoded_id in body] == []


@pytest.mark.parametrize("role", RESTRICTED_IDENTITIES)
def test_no_method_discloses_the_token_of_another_certificate(cluster, writer, role):
    encoded_token = encode_fields(int(writer.split(".")[2]))
    owner = connect_controller(cluster, "database")
    assert owner.call(METHODS["open_volume"], NAME) == SUCCESS and encoded_token in owner.last_body
    responses = call_permitted_methods(cluster, role, "beta-")
    assert responses["list_volumes"][0] == SUCCESS
    assert [name for name, (_, body) in responses.items() if encoded_token in body] == []


def test_constant_token_of_an_upgraded_writer_is_no_predecessor(cluster, writer):
    connection = connect_controller(cluster, "beta-client")
    for predecessor, expected in ((2**64 - 2, SUCCESS), (2**64 - 1, INVALID_ARGUMENT)):
        session = (get_volume_id(cluster, NAME), 1, 1, 1, predecessor, 0, 1, "", "", 0)
        assert connection.call(METHODS["activate_session"], *session, 0, False) == expected


def test_destination_with_another_certificate_succeeds_a_concealed_token(cluster):
    source = issue_certificate(cluster, "client", "source", "--volume=migrated")
    cluster.create_volume("migrated", MIB)
    export_name = get_export_name(source, volume="migrated")
    handles = [connect_export(cluster, export_name, "source")]
    handles[0].pwrite(DATA, 0)
    # The guest passes the second host without a write.
    for identity in ("second", "third"):
        user = issue_certificate(cluster, "client", identity, "--volume=migrated")
        export_name = get_export_name(user, f"--successor-of={export_name}", volume="migrated")
        handles.append(connect_export(cluster, export_name, identity))
    handles[-1].pwrite(DATA, 0)
    assert cluster.run_json("volume", "show", "migrated")["owner"].startswith("third@")


def test_activation_of_a_released_writer_is_not_concealed(cluster):
    """`volume export` compares it with that from a controller of release 0.4."""
    cluster.create_volume("beta-idle", MIB)
    handle = connect_export(cluster, "beta-idle", "beta-client")
    handle.pwrite(DATA, 0)
    handle.shutdown()
    wait_until(lambda: not cluster.run_json("volume", "show", "beta-idle")["owner"], "the release")
    sizes = []
    for identity in ("beta-client", "beta-reader"):
        connection = connect_controller(cluster, identity)
        assert connection.call(METHODS["open_volume"], "beta-idle") == SUCCESS
        sizes.append(len(connection.last_body))
    # Concealment shortens a token by at most 7 bytes, and an activation id by about 15.
    assert sizes[0] - sizes[1] < 15
