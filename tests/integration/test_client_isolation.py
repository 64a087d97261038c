"""What a restricted certificate tells a storage server cannot harm other volumes."""

import pytest

from harness.cluster import BLOCK_SIZE
from harness.polling import wait_until
from role_methods import METHODS
from rpc_connection import OVERLOADED, RETRY, SUCCESS
from test_revocation import connect_nbd, connect_rpc, issue_credentials
from test_tls import get_volume_id

# The `cluster` fixture sets it.
VOLUME_ID = None
FALSE_REVISION = 2**40


@pytest.fixture
def cluster(start_cluster, monkeypatch):
    cluster = start_cluster(tls=True, servers=3, disks_per_server=1, racks=3)
    cluster.create_volume("scans", "1MiB")
    monkeypatch.setitem(globals(), "VOLUME_ID", get_volume_id(cluster, "scans"))
    return cluster


@pytest.fixture
def credentials(cluster):
    """Those of a client that has written to every replica."""
    credentials = issue_credentials(cluster, "client", "alice", "--volume", "scans")
    connect_nbd(cluster, "gateway-0", credentials).pwrite(b"a" * BLOCK_SIZE, 0)
    return credentials


def connect_disk(cluster, disk_number, credentials):
    return connect_rpc(cluster, cluster.get_disk(f"disk-{disk_number}")["server"], credentials)


def make_range_read(epoch=1, revision=1, generation=0):
    header = (1, VOLUME_ID, 0, epoch, revision, generation)
    return (METHODS["read_range"], *header, 0, False, 0, 16 * BLOCK_SIZE, 0, 0)


def offer_entry(connection, disk_number, extent_index, epoch):
    header = (disk_number, VOLUME_ID, extent_index, epoch, FALSE_REVISION, 0)
    return connection.call(METHODS["offer_entry"], *header, epoch, 1, 2, 3, False, 0, 0)


def test_reads_with_false_revision_hold_no_request_slots(cluster, credentials):
    requests = [make_range_read(epoch=2, revision=FALSE_REVISION)] * 100 + [make_range_read()]
    statuses = connect_disk(cluster, 1, credentials).call_concurrently(requests)
    assert OVERLOADED not in statuses and statuses.count(RETRY) == 100


def test_requests_above_the_share_wait_up_to_the_limit_of_the_disk(cluster, credentials):
    connection = connect_disk(cluster, 1, credentials)
    waiting_read = make_range_read(generation=FALSE_REVISION)
    assert OVERLOADED not in connection.call_concurrently([waiting_read] * 64)
    wait_until(lambda: OVERLOADED in connection.call_concurrently([waiting_read] * 65), "a refusal")


def test_client_can_offer_only_the_entry_of_another_member(cluster, credentials):
    operator_credentials = credentials.parent / "operator"
    first, second = (connect_disk(cluster, number, operator_credentials) for number in (1, 2))
    client = connect_disk(cluster, 2, credentials)
    # The server of disk 2 has never contacted that of disk 1.
    cluster.kill_processes(*cluster.list_process_names("controller"))
    wait_until(lambda: offer_entry(second, 2, 7, epoch=1) == SUCCESS, "an outage of the map")

    assert offer_entry(client, 2, 4_000_000_000, epoch=1) == RETRY
    assert offer_entry(client, 2, 0, epoch=2) == RETRY
    wait_until(lambda: offer_entry(first, 1, 0, epoch=2) == SUCCESS, "a newer entry at disk 1")
    assert offer_entry(client, 2, 0, epoch=3) == RETRY
    wait_until(lambda: offer_entry(client, 2, 0, epoch=2) == SUCCESS, "a confirmed offer")


def test_usage_of_a_trashed_namesake_is_not_listed(cluster, credentials):
    cluster.run("volume", "delete", "scans", "--force")
    cluster.create_volume("scans", "1MiB")
    connection = connect_rpc(cluster, "controller-0", credentials)
    volume_id = get_volume_id(cluster, "scans")
    digits = [volume_id >> shift & 0x7F for shift in range(0, volume_id.bit_length(), 7)]
    expected = bytes([1, *(digit | 0x80 for digit in digits[:-1]), digits[-1]])

    def fetch_prefix():
        """Returns the row count and the first row's volume id."""
        if connection.call(METHODS["list_volume_usage"]) != SUCCESS:
            return b""
        return connection.last_body[:len(expected)]

    wait_until(lambda: fetch_prefix() == expected, "only the new volume")
