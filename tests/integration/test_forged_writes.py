"""A fenced host cannot write by sending its own requests to the storage servers."""

import nbd
import pytest

from harness.cluster import BLOCK_SIZE
from conftest import open_cluster
from role_methods import METHODS
from rpc_connection import INVALID_ARGUMENT, PERMISSION_DENIED, SUCCESS
from test_tls import UINT64_MAX, connect_replica, make_uri

DATA = b"N" * BLOCK_SIZE


@pytest.fixture(scope="module")
def tls_cluster(tmp_path_factory):
    with open_cluster(tmp_path_factory.mktemp("forged"), tls=True) as cluster:
        cluster.create_volume("scans", "1MiB")
        cluster.run("certificates", "issue", "client", "old-host", "--volume", "scans")
        yield cluster


def test_fenced_host_neither_writes_nor_fences_the_owner(tls_cluster):
    former_owner = nbd.NBD()
    former_owner.set_uri_allow_local_file(True)
    former_owner.connect_uri(make_uri(tls_cluster, "scans", "old-host"))
    former_owner.pwrite(b"O" * BLOCK_SIZE, 0)
    tls_cluster.run("volume", "fence", "scans")
    owner = tls_cluster.connect("scans")
    owner.pwrite(DATA, 0)

    connection, header = connect_replica(tls_cluster, "scans", "old-host")
    assert connection.call(METHODS["read_block"], *header, 0, False, 0, 4096) == SUCCESS
    # A generation is a map revision, so one of these is that of the owner.
    revisions = range(tls_cluster.run_json("status")["revision"] + 1)
    requests = [(revision, revision) for revision in revisions]
    requests += [(0, UINT64_MAX), (UINT64_MAX, UINT64_MAX)]
    for generation, major in requests:
        zero_block = (0, major, 2**32, 0, 0)
        status = connection.call(METHODS["write_block"], *header[:-1], generation, *zero_block)
        assert status not in (SUCCESS, INVALID_ARGUMENT), (generation, major)
    # Only storage servers write a version back.
    status = connection.call(METHODS["accept_block"], *header, 0, UINT64_MAX, 2**32, 0, 0)
    assert status == PERMISSION_DENIED
    assert owner.pread(BLOCK_SIZE, 0) == DATA
    owner.pwrite(DATA, 0)
