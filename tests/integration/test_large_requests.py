"""Ranges and read-ahead on modelled hard disks, through NBD."""

import os

from harness.cluster import KIB, MIB

VOLUME_SIZE = 12 * MIB
# No multiple of a block, so that ranges start and end within blocks.
REQUEST_SIZE = 200 * KIB


def test_scan_returns_writes_that_follow_its_read_ahead(start_cluster):
    cluster = start_cluster(disk_model="hdd", extent_size="4MiB", servers=3, racks=3)
    cluster.create_volume("study", VOLUME_SIZE)
    writer, reader = cluster.connect("study", gateway=0), cluster.connect("study", gateway=1)
    contents = bytearray(os.urandom(VOLUME_SIZE))
    writer.pwrite(bytes(contents), 0)
    for index, offset in enumerate(range(0, VOLUME_SIZE - 2 * MIB, REQUEST_SIZE)):
        assert reader.pread(REQUEST_SIZE, offset) == contents[offset:offset + REQUEST_SIZE], offset
        if index % 8 == 7:
            data, start = os.urandom(300 * KIB), offset + MIB
            writer.pwrite(data, start)
            writer.zero(150 * KIB, start + len(data))
            contents[start:start + 450 * KIB] = data + bytes(150 * KIB)
