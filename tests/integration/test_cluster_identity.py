"""A client outlives its cluster, and a new cluster takes over the addresses."""

import ctypes
import shutil
from ctypes import byref, c_size_t, c_uint64, c_void_p

import pytest

from harness.cluster import BLOCK_SIZE, MIB
from harness.local_cluster import DEFAULT_OPTIONS
from harness.programs import EVAC_BINARY

IO_TIMEOUT_MS = 5000
# With three disks, both clusters store the extent on the same disk ids.
OPTIONS = DEFAULT_OPTIONS | {"servers": 3, "disks_per_server": 1, "racks": 3}


@pytest.mark.parametrize("shared", [False, True], ids=["ordinary", "shared"])
def test_client_neither_reads_nor_writes_a_new_cluster(start_cluster, shared):
    cluster = start_cluster(**OPTIONS)
    library = ctypes.CDLL(str(EVAC_BINARY.parents[1] / "lib/libevac.so"))
    library.evac_get_error_message.restype = ctypes.c_char_p
    client, volume = c_void_p(), c_void_p()

    def transfer_block(function, block_index, buffer):
        return function(volume, c_uint64(block_index * BLOCK_SIZE), buffer, c_size_t(BLOCK_SIZE))

    cluster.create_volume("scans", MIB, shared)
    assert library.evac_open_client(bytes(cluster.directory), 0, IO_TIMEOUT_MS, byref(client)) == 0
    try:
        assert library.evac_open_volume(client, b"scans", byref(volume)) == 0
        assert transfer_block(library.evac_write, 0, b"o" * BLOCK_SIZE) == 0

        cluster.stop_all()
        shutil.rmtree(cluster.directory)
        cluster.start_all(**OPTIONS, base_port=cluster.base_port)
        cluster.create_volume("other", MIB, shared)
        connection = cluster.connect("other")
        connection.pwrite(b"n" * BLOCK_SIZE, 0)

        destination = ctypes.create_string_buffer(BLOCK_SIZE)
        read_status = transfer_block(library.evac_read, 0, destination)
        write_status = transfer_block(library.evac_write, 1, b"o" * BLOCK_SIZE)
        assert (b"n" in destination.raw, b"o" in connection.pread(MIB, 0)) == (False, False)
        assert read_status != 0 and write_status != 0
        assert b"belongs to cluster_id=" in library.evac_get_error_message()
        assert library.evac_delete_volume(client, b"other") != 0
    finally:
        library.evac_close_volume(volume)
        library.evac_close_client(client)
