"""A `client` certificate changes a ready, locked snapshot through a server that has missed it.

One of four servers is paused during `snapshot create --lock`. After that command has returned, the
client sends it one zeroing of a block in the snapshot's layer. `--control` omits the pause.
"""

import signal
import time

from cluster_harness import log_message
from fault_cluster import BLOCK_SIZE, IS_CONTROL, run_case
from rpc_client import Decoder, RpcConnection, locate_extent
from tls_cluster import Cluster

WRITE_BLOCK_METHOD = 2
ORIGINAL = b"s" * BLOCK_SIZE


def query_generation(cluster):
    """Reads the generation from the record that `open_volume` returns to every client."""
    connection = RpcConnection(cluster, cluster.base_port + 10, "acme")
    outcome, body = connection.call_method(200, "scans")
    assert outcome == "ok", body
    decoder = Decoder(body[body.index(b"\x05scans") + 6:])
    _size, _is_shared, _state, generation = decoder.read_integers(4)
    return generation


def test_sealed_layer():
    with Cluster(servers=4) as cluster:
        cluster.issue_certificate("client", "acme", "--volume", "scans")
        cluster.run_command("volume", "create", "scans", "--size", "1MiB")
        cluster.write_volume("scans", ORIGINAL * 4, identity="acme")
        generation = query_generation(cluster)
        header, connection = locate_extent(cluster, "scans", "acme")[0]
        server = next(disk["server"] for disk in cluster.get_json("disk", "list")
                      if disk["id"] == f"disk-{header[0]}")
        time.sleep(1)
        try:
            if not IS_CONTROL:
                cluster.signal_processes([server], signal.SIGSTOP)
            cluster.log_command("snapshot", "create", "scans/monday", "--lock", "1d")
            assert cluster.read_volume("scans/monday", BLOCK_SIZE) == ORIGINAL
            if IS_CONTROL:
                time.sleep(1)
            connection.send_request(WRITE_BLOCK_METHOD, (*header[:4], generation),
                                    (0, (generation, 1), 0, 0))
        finally:
            cluster.signal_processes([server], signal.SIGCONT)
        log_message("response to the write:", connection.receive_response())
        time.sleep(3)

        def count_changed_reads():
            handle = cluster.connect_volume("scans/monday")
            count = sum(bytes(handle.pread(BLOCK_SIZE, 0)) != ORIGINAL for _ in range(100))
            handle.shutdown()
            return count

        first_count = count_changed_reads()
        cluster.log_command("fsck")
        # Any synchronization spreads the version. A restart starts one.
        for name in [name for name in cluster.get_processes() if name.startswith("storage")]:
            cluster.signal_processes([name])
            cluster.run_command("cluster", "start", name)
            cluster.run_command("status", "--wait")
            time.sleep(1)
        second_count = count_changed_reads()
        cluster.log_command("fsck")
        cluster.log_command("snapshot", "list")
        return first_count + second_count == 0, (
            f"of 100 reads of the locked snapshot, {first_count} differ at first, and "
            f"{second_count} after a rolling restart")


run_case(test_sealed_layer)
