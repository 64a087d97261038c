"""A reserved volume with a snapshot takes the space of another reserved volume.

Three volumes fill the cluster: `source` and `victim` are reserved, and `filler` is thin. `source`
is written, gets a snapshot, and is trimmed and written again. Then `victim`, which has no snapshot,
is written for the first time. The control overwrites `source` without the trim.
"""

import nbd

from fault_cluster import BLOCK_SIZE, MIB
from local_cluster import SetupError, run_script, start_cluster

VOLUME_SIZE = 64 * MIB


def write_until_full(handle, byte, request_size=MIB):
    """Returns the number of bytes that were written before the first ENOSPC."""
    for offset in range(0, handle.get_size(), request_size):
        try:
            handle.pwrite(bytes([byte]) * request_size, offset)
        except nbd.Error as error:
            if error.errno != "ENOSPC":
                raise
            return offset
    return handle.get_size()


def run_scenario(arguments):
    with start_cluster(servers=3, disk_size="256MiB", gateways=2) as cluster:
        for name in "source", "victim":
            cluster.run("volume", "create", name, "--size", "64MiB", "--reserve")
        cluster.run("volume", "create", "filler", "--size", "256MiB")
        cluster.write_pattern("source", 1, 0, VOLUME_SIZE)
        cluster.run("snapshot", "create", "source/monday", "--allow-thin")
        with cluster.open_connection("filler") as handle:
            if write_until_full(handle, 2) == handle.get_size():
                raise SetupError("the filler has not filled the cluster")
        with cluster.open_connection("source") as handle:
            if not arguments.control:
                try:
                    handle.trim(VOLUME_SIZE, 0)
                except nbd.Error as error:
                    print(f"trim of the source: {error}")
            rewritten_size = write_until_full(handle, 3)
        with cluster.open_connection("victim") as handle:
            written_size = write_until_full(handle, 4, BLOCK_SIZE)
        used_bytes = max(disk["used_bytes"] for disk in cluster.run_json("disk", "list"))
        return written_size < VOLUME_SIZE, (
            f"the full cluster took {rewritten_size // MIB} MiB of new versions of `source`, and "
            f"{written_size // MIB} of {VOLUME_SIZE // MIB} MiB of the reserved volume `victim`; "
            f"used_share={used_bytes / (256 * MIB):.1%} checks={cluster.list_check_codes()}")


run_script(run_scenario)
