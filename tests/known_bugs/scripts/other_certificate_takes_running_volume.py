"""A second `client` certificate takes a volume from its connected, writing owner, without a fence.

It reads the writer's token in the response to `open_volume`, and names it as a predecessor in an
NBD export name. `--control` names a random number instead.
"""

import random
import re

import nbd

from cluster_harness import log_message
from fault_cluster import BLOCK_SIZE, IS_CONTROL, run_case
from rpc_client import Decoder, RpcConnection
from tls_cluster import Cluster

OPEN_VOLUME_METHOD = 200


def try_write(handle, value):
    try:
        handle.pwrite(bytes([value]) * BLOCK_SIZE, 0)
        return "ok"
    except nbd.Error as error:
        return error.errno or error.string


def test_forged_successor():
    with Cluster() as cluster:
        for name in ("database", "viewer"):
            cluster.issue_certificate("client", name, "--volume", "scans")
        cluster.run_command("volume", "create", "scans", "--size", "1MiB")
        owner = cluster.connect_volume("scans", "database")
        assert try_write(owner, 1) == "ok"

        _, body = RpcConnection(cluster, cluster.base_port + 10, "viewer").call_method(
            OPEN_VOLUME_METHOD, "scans")
        # SessionState stores `last_writer` directly before `last_owner`.
        encodings = re.findall(rb"([\x80-\xff]{7,9}[\x01-\x7f])\x12database@127\.0\.0\.1", body)
        token = Decoder(encodings[-1]).read_integer() if encodings else 1
        if IS_CONTROL:
            token = random.getrandbits(63)
        uri = cluster.run_command("volume", "uri", "scans", identity="viewer").stdout
        export_name = re.search(r"scans@[0-9a-f]{32}", uri)[0] + f".2.12345.{token}"
        outcome = try_write(cluster.connect_volume(export_name, "viewer"), 2)
        owner_outcome = try_write(owner, 3)
        shown = cluster.get_json("volume", "show", "scans")
        log_message(f"{export_name=} owner={shown['owner']} fenced={shown['fenced_owners']}")
        return outcome != "ok" and owner_outcome == "ok", (
            f"the other certificate's write: {outcome}; the owner's next write: {owner_outcome}")


run_case(test_forged_successor)
