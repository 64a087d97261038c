"""What the system disk of a machine that runs only etcd reveals."""

import pytest


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the map in etcd is not encrypted")
def test_data_directory_of_etcd_shows_no_volume_name(start_cluster):
    cluster = start_cluster(servers=3, disks_per_server=1, racks=3, gateways=0)
    cluster.create_volume("oncology-scans", "1MiB")
    paths = cluster.directory.glob("etcd-*/**/*.wal")
    assert [path for path in paths if b"oncology-scans" in path.read_bytes()] == []
