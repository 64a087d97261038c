"""A client certificate must not fill the space that disks reserve for repairs."""

import pytest

from harness.cluster import BLOCK_SIZE
from role_methods import METHODS
from rpc_connection import SUCCESS, compute_crc32c
from test_tls import connect_rpc, get_volume_id

DATA = b"A" * BLOCK_SIZE
CHECKSUM = compute_crc32c(DATA)
RESERVED_VERSION = (3 << 62, 8)
BLOCK_FIELDS = (*RESERVED_VERSION, CHECKSUM, BLOCK_SIZE)
EXTENT_BLOCKS = 16
BLOCK_COUNT = 1024


class ReserveFilled(Exception):
    pass


@pytest.mark.parametrize("method", [
    "write_block",
    "repair_block",
    pytest.param("resolve_block", marks=pytest.mark.xfail(
        raises=ReserveFilled, strict=True, reason="A write-back for a read has no limit.")),
])
def test_client_stores_nothing_on_a_full_disk(start_cluster, method):
    cluster = start_cluster(
        tls=True, servers=3, racks=3, disks_per_server=1, disk_size="64MiB", extent_size="1MiB")
    cluster.create_volume("scans", BLOCK_COUNT * BLOCK_SIZE, shared=True)
    cluster.run("certificates", "issue", "client", "radiology", "--volume", "scans")
    volume_id = get_volume_id(cluster, "scans")
    connections = {number: connect_rpc(cluster, cluster.get_disk(f"disk-{number}")["address"],
                                       "radiology") for number in (1, 2, 3)}

    def send_request(disk_number, method, block, *fields, **options):
        header = (disk_number, volume_id, block // EXTENT_BLOCKS, 1, 0, 0)
        return connections[disk_number].call(
            METHODS[method], *header, block % EXTENT_BLOCKS, *fields, **options)

    def write_block(disk_number, block):
        return send_request(disk_number, "write_shared_range", block, 1, *RESERVED_VERSION,
                            1, block % EXTENT_BLOCKS, *BLOCK_FIELDS, payload=DATA)

    refused_blocks = [block for block in range(BLOCK_COUNT) if write_block(1, block) != SUCCESS]
    assert 0 < len(refused_blocks) < BLOCK_COUNT / 2
    block = refused_blocks[-1]
    assert write_block(2, block) == SUCCESS
    if method == "write_block":
        status = send_request(1, method, block, *BLOCK_FIELDS, payload=DATA)
    elif method == "repair_block":
        status = send_request(1, method, block, *RESERVED_VERSION, 2)
    else:
        assert write_block(3, block) == SUCCESS
        assert send_request(2, method, block, False) == SUCCESS
        # Only an overwrite needs no space.
        status = write_block(1, block)
    if status == SUCCESS:
        raise ReserveFilled(f"disk-1 stored {block=} after it had refused it")
