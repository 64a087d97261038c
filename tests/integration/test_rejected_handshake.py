"""A server that refuses a valid certificate is unreachable; it does not fail the request."""

from pathlib import Path

from harness.cluster import MIB
from volume_data import assert_contents, create_filled_volume


def test_writes_avoid_a_server_whose_clock_is_wrong(start_cluster, monkeypatch, tmp_path):
    cluster = start_cluster(servers=4, racks=4, gateways=1, tls=True)
    clock_path = tmp_path / "clock"
    clock_path.write_text("+0")
    cluster.kill_processes("storage-0")
    with monkeypatch.context() as patch:
        patch.setenv("LD_PRELOAD", str(next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.*"))))
        patch.setenv("FAKETIME_TIMESTAMP_FILE", str(clock_path))
        patch.setenv("FAKETIME_NO_CACHE", "1")
        patch.setenv("FAKETIME_DONT_FAKE_MONOTONIC", "1")
        cluster.start_process("storage-0")
    cluster.run("status", "--wait")
    (tmp_path / "next-clock").write_text("-30d")
    (tmp_path / "next-clock").rename(clock_path)

    contents = create_filled_volume(cluster, "scans", 8 * MIB)
    assert_contents(cluster.connect("scans"), contents)
    assert "not yet valid" in cluster.read_logs()["storage-0/process.log"]
