"""The audit log, and the traffic of each volume."""

import nbd
import pytest

from harness.cluster import BLOCK_SIZE, MIB, Cluster
from harness.polling import wait_until
from http_interface import HttpInterface
from rpc_connection import create_tls_context
from volume_data import create_filled_volume, wait_for_all_controllers

SMALL_CLUSTER = {"servers": 3, "disks_per_server": 1, "racks": 3, "gateways": 1}


def summarize_records(records):
    return [(row["client"], row["via"], row["action"], not row["error"]) for row in records]


def test_audit_log_names_who_did_what_and_survives_a_restart(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER, tls=True)
    cluster.create_volume("scans", "1MiB")
    cluster.run("certificates", "issue", "client", "radiology", "--volume", "scans")
    client = Cluster(cluster.directory / "certificates/radiology")
    handle = nbd.NBD()
    handle.set_uri_allow_local_file(True)
    handle.connect_uri(client.get_uri("scans"))
    handle.pwrite(bytes(BLOCK_SIZE), 0)
    client.run("volume", "grow", "scans", "--size", "2MiB", expected_status=1)
    cluster.run("volume", "fence", "scans")
    cluster.run("volume", "delete", "scans", "--purge")

    for action in ["pause", "resume", "pause"]:
        cluster.run("evacuation", action)
    cluster.run("disk", "add", "--server", "storage-0")
    wait_until(lambda: cluster.run_json("audit")[-1]["action"] == "disk add", "a server's record")
    cluster.run("certificates", "issue", "scorer", "model")
    scorer = cluster.directory / "certificates/model"
    interface = HttpInterface(cluster, context=create_tls_context(scorer, scorer))
    assert interface.send_request("PUT", "/api/v1/disks/disk-1/risk", {"risk": 0.1}).status == 200
    Cluster(scorer).run("audit", expected_status=1)
    wait_until(lambda: cluster.run_json("audit")[-1]["action"] == "disk set-risk", "a push")
    cluster.run("disk", "drain", "disk-2")

    cluster.kill_processes(*cluster.list_process_names("controller"))
    cluster.start_all()
    operator, radiology, gateway = (
        f"{name}@127.0.0.1" for name in ["operator", "radiology", "gateway-0"])
    volume_records = cluster.run_json("audit", volume="scans", since="1h")
    assert summarize_records(volume_records) == [
        (operator, "", "volume create", True),
        (radiology, gateway, "open", True),
        (radiology, gateway, "take ownership", True),
        (radiology, "", "volume grow", False),
        (operator, "", "volume fence", True),
        (operator, "", "volume delete", True),
    ]
    assert volume_records[4]["details"] == f"owner={radiology}"
    other_records = cluster.run_json("audit")[len(volume_records):]
    assert summarize_records(other_records) == [
        *[(operator, "", "settings set", True)] * 3,
        (operator, "storage-0@127.0.0.1", "disk add", True),
        ("model@127.0.0.1", "controller-0@127.0.0.1", "disk set-risk", True),
        (operator, "", "disk drain", True),
    ]
    assert other_records[1]["details"] == "evacuation_paused=false"
    assert cluster.run_json("audit", since="1us") == []


def test_name_from_a_client_stays_on_one_line_of_the_audit_log(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    name = "a\nb\x1b[2J" + "c" * 500
    handle = nbd.NBD()
    handle.set_export_name(name)
    with pytest.raises(nbd.Error):
        handle.connect_tcp(*cluster.get_process("gateway-0")["address"].split(":"))
    (record,) = wait_until(lambda: cluster.run_json("audit"), "the refused open")
    assert record["volume"] == name[:256] + "..." and "does not exist" in record["error"]
    _, line = cluster.run("audit").stdout.splitlines()
    assert "a?b?[2Jc" in line
    assert "\x1b" not in "".join(cluster.read_logs().values())


def test_each_volume_has_its_own_traffic_and_space(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    create_filled_volume(cluster, "busy", 4 * MIB)
    cluster.create_volume("quiet", "8MiB")
    cluster.connect("quiet").pread(BLOCK_SIZE, 0)
    fenced = cluster.connect("busy")
    fenced.pwrite(b"x" * BLOCK_SIZE, 0)
    cluster.run("volume", "fence", "busy")
    with pytest.raises(nbd.Error):
        fenced.pwrite(b"y" * BLOCK_SIZE, 0)

    expected_metrics = {
        'evac_volume_transferred_bytes_total{volume="busy",operation="write"}':
            4 * MIB + BLOCK_SIZE,
        'evac_volume_requests_total{volume="busy",operation="write"}': 6,
        'evac_volume_failures_total{volume="busy",operation="write"}': 1,
        'evac_volume_transferred_bytes_total{volume="busy",operation="read"}': 0,
        'evac_volume_transferred_bytes_total{volume="quiet",operation="read"}': BLOCK_SIZE,
        'evac_volume_used_bytes{volume="busy"}': 4 * MIB,
        'evac_volume_used_bytes{volume="quiet"}': 0,
        "evac_volumes": 2,
    }

    def has_reported_writes(client):
        [volume] = client.run_json("volume", "stats", "busy")
        return volume["used_bytes"] == 4 * MIB and volume["write"]["p99_seconds"] > 0

    interface = HttpInterface(cluster)
    wait_until(lambda: expected_metrics.items() <= interface.get_metrics().items(), "the totals")
    wait_for_all_controllers(cluster, has_reported_writes, "the writes to 'busy'")
    busy, quiet = cluster.run_json("volume", "stats")
    assert (busy["name"], busy["used_bytes"], quiet["size_bytes"]) == ("busy", 4 * MIB, 8 * MIB)
    assert busy["write"]["p99_seconds"] > 0 and busy["write"]["bytes_per_second"] > 0
    assert quiet["write"]["p99_seconds"] == 0
    assert len(cluster.run("volume", "stats", "quiet").stdout.splitlines()) == 2
    cluster.run("volume", "stats", "missing", expected_status=1)
