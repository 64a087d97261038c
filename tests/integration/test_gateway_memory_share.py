"""One certificate cannot hold all the request memory of a gateway."""

import nbd

from harness.cluster import BLOCK_SIZE, MIB
from harness.polling import wait_until
from test_revocation import connect_nbd, issue_credentials

REQUEST_SIZE = 32 * MIB


def test_incomplete_writes_leave_memory_for_another_client(start_cluster):
    cluster = start_cluster(tls=True, servers=3, disks_per_server=1, racks=3)
    cluster.create_volume("scans", REQUEST_SIZE, shared=True)
    alice, bob = (
        issue_credentials(cluster, "client", name, "--volume", "scans") for name in ("alice", "bob")
    )
    reader = connect_nbd(cluster, "gateway-0", bob)
    payload = nbd.Buffer.from_bytearray(bytearray(REQUEST_SIZE))
    writers = [connect_nbd(cluster, "gateway-0", alice) for _ in range(20)]
    # A handle that is never polled sends only what its socket buffers.
    cluster.pause_processes("gateway-0")
    for writer in writers:
        writer.aio_pwrite(payload, 0)
    cluster.resume_processes("gateway-0")
    reader.pread(BLOCK_SIZE, 0)

    cookie = reader.aio_pread(nbd.Buffer(REQUEST_SIZE), 0)

    def is_read_complete():
        while reader.aio_in_flight() and reader.poll(1000):
            pass
        return reader.aio_command_completed(cookie)

    wait_until(is_read_complete, "the read of the other client")
