"""Metrics, alert rules, pushed risk scores, logs and events."""

import http.client
import json
import re
import socket
import ssl
import subprocess
from pathlib import Path

import pytest

from harness.cluster import MIB
from harness.polling import wait_until
from harness.programs import COMMAND_TIMEOUT, REPOSITORY_ROOT, run_evac, run_program
from http_interface import HttpInterface
from rpc_connection import create_tls_context

PROMETHEUS_DIRECTORY = REPOSITORY_ROOT / "packaging/prometheus"
RULE_TESTS = Path(__file__).with_name("alerts_test.yml")
BULK_PATH = "/api/v1/risk"
VALID_SCORE = {"id": "disk-1", "risk": 0.9}


def get_external_risks(cluster):
    return {disk["id"]: disk["external_risk"] for disk in cluster.list_disks()}


def restart_with_config(cluster, name, edit_text):
    path = Path(cluster.get_process(name)["config_path"])
    cluster.kill_processes(name)
    path.write_text(edit_text(path.read_text()))
    cluster.start_process(name)


def connect_socket(interface):
    return socket.create_connection((interface.host, interface.port), COMMAND_TIMEOUT)


@pytest.fixture
def interface(module_cluster):
    """No request of a test that uses this fixture may set a score."""
    yield HttpInterface(module_cluster)
    assert set(get_external_risks(module_cluster).values()) == {None}


def test_alert_rules_pass_promtool():
    rules = PROMETHEUS_DIRECTORY / "alerts.yml"
    run_program("promtool", "check", "rules", rules)
    example = PROMETHEUS_DIRECTORY / "prometheus.yml"
    run_program("promtool", "check", "config", "--syntax-only", example)
    run_program("promtool", "test", "rules", RULE_TESTS)
    tested_alerts = set(re.findall(r"alertname: (\w+)", RULE_TESTS.read_text()))
    assert tested_alerts == set(re.findall(r"alert: (\w+)", rules.read_text()))


def test_rules_and_manual_name_the_exported_metrics(cluster):
    cluster.create_volume("volume", "1MiB")
    cluster.kill_processes(*cluster.list_process_names("storage"))
    interface = HttpInterface(cluster)
    check = 'evac_health_check{code="missing_copies",severity="critical"}'
    wait_until(lambda: check in interface.get_metrics(), "a failing check")
    exported = {series.split("{")[0] for series in interface.get_metrics()}
    rules = (PROMETHEUS_DIRECTORY / "alerts.yml").read_text()
    assert set(re.findall(r"evac_\w+", rules)) <= exported
    manual = (REPOSITORY_ROOT / "docs/operations/monitoring.md").read_text()
    assert set(re.findall(r"evac_\w+", manual)) == exported


def test_cluster_up_prints_the_url(module_cluster, interface):
    assert interface.url in module_cluster.run("cluster", "up").stdout
    assert 0 <= interface.port - module_cluster.base_port < 500
    response = interface.send_request("GET", "/?ignored=1")
    assert "<title>evacstore</title>" in response.text
    assert "default-src 'self'" in response.headers["Content-Security-Policy"]


@pytest.mark.parametrize(
    "method, path, body, expected_status, expected_message",
    [
        ("POST", BULK_PATH, [VALID_SCORE, {"id": "disk-99", "risk": 1}], 404, "disk-99"),
        ("POST", BULK_PATH, [VALID_SCORE, {"id": "disk-2", "risk": 1.5}], 400, "index 1: '1.5'"),
        ("POST", BULK_PATH, [VALID_SCORE, VALID_SCORE], 400, "disk-1 has more than one score"),
        ("POST", BULK_PATH, b"[\xff", 400, "invalid JSON"),
        pytest.param("POST", BULK_PATH, b" " * (4 * MIB + 1), 413, "maximum_bytes", id="large"),
        ("POST", BULK_PATH, (b" " * MIB,) * 5, 413, "maximum_bytes"),
        ("PUT", "/api/v1/disks/disk-1/risk", {"risk": "0.9"}, 400, "field 'risk'"),
        ("PUT", "/api/v1/disks/sda/risk", {"risk": 0.9}, 404, "'sda'"),
        ("GET", "/api/v1/disks/disk-1/risk", {"risk": 0.9}, 405, "POST, PUT"),
        ("POST", "/metrics", None, 405, "GET, HEAD"),
        ("GET", "/api/v1/disks/disk-99", None, 404, "disk-99"),
        ("GET", "/api/v1/disks/risk", None, 404, "'risk'"),
        ("GET", "/missing", None, 404, "/missing"),
    ],
)
def test_invalid_request_changes_nothing(
    interface, method, path, body, expected_status, expected_message
):
    response = interface.send_request(method, path, body)
    assert response.status == expected_status
    assert expected_message in response.parse_json()["error"]


def test_requests_of_foreign_pages_are_refused(interface):
    headers = {"Origin": "https://page.example", "Content-Type": "text/plain"}
    assert interface.send_request("POST", BULK_PATH, [VALID_SCORE], headers).status == 403
    for host, expected_status in [
        ("page.example", 403), ("127.0.0.1.page.example:80", 403), ("", 403),
        ("LOCALHOST:8080", 200), ("[::1]", 200),
    ]:
        response = interface.send_request("GET", "/api/v1/overview", headers={"Host": host})
        assert response.status == expected_status, host


@pytest.mark.parametrize(
    "request_bytes, expected_start, expected_end",
    [
        (b"HEAD / HTTP/1.1\r\nHost: localhost\r\n\r\n", b"HTTP/1.1 200", b"\r\n\r\n"),
        (b"not HTTP\r\n\r\n", b"HTTP/1.1 400", b"}\n"),
        (b"GET / HTTP/1.1\r\nName: " + b"a" * 10000 + b"\r\n\r\n", b"HTTP/1.1 400", b"}\n"),
        (b"POST /api/v1/risk HTTP/1.1\r\nHost: localhost\r\n"
         b"Expect: 100-continue\r\nContent-Length: 2\r\n\r\n",
         b"HTTP/1.1 100", b"}\n"),
    ],
    ids=["head", "malformed", "long-header", "continue"],
)
def test_raw_request_gets_a_response(interface, request_bytes, expected_start, expected_end):
    with connect_socket(interface) as connection:
        connection.sendall(request_bytes)
        connection.shutdown(socket.SHUT_WR)
        response = connection.makefile("rb").read()
    assert response.startswith(expected_start) and response.endswith(expected_end)


def test_incomplete_request_times_out_without_delaying_others(interface):
    with connect_socket(interface) as connection:
        connection.sendall(b"GET / HTTP/1.1\r\n")
        assert interface.get_metrics()["evac_min_copies"] == 3
        assert connection.recv(4096).startswith(b"HTTP/1.1 408")


def test_metrics_follow_a_blocked_drain_and_an_etcd_outage(start_cluster):
    cluster = start_cluster(servers=3, disks_per_server=1, racks=3)
    rack = json.dumps('a"\\\n} 1 é')
    restart_with_config(cluster, "storage-0", lambda text: text.replace('"rack-0"', rack))
    interface = HttpInterface(cluster)
    cluster.create_volume("data", "4MiB")
    handle = cluster.connect("data")

    def has_write_latency():
        handle.pwrite(b"x" * 4 * MIB, 0)
        return interface.get_metrics().get('evac_client_p99_seconds{operation="write"}')

    wait_until(has_write_latency, "a write p99")
    cluster.run("disk", "drain", "disk-1", "disk-2")
    wait_until(lambda: interface.get_metrics()["evac_extents_blocked"] == 4, "4 blocked extents")
    metrics = interface.get_metrics()
    assert metrics["evac_extents_at_risk"] == metrics['evac_disk_extents{disk="disk-1"}'] == 4
    assert metrics["evac_drain_remaining_extents"] == 8
    assert metrics['evac_disks{state="draining"}'] == 2
    text = interface.get_text("/metrics")
    assert r'rack="a\"\\\n} 1 é"' in text
    subprocess.run(["promtool", "check", "metrics"], input=text.encode(), check=True)

    def count_leaders():
        return sum(
            value
            for name in cluster.list_process_names("controller")
            for series, value in HttpInterface(cluster, name).get_metrics().items()
            if series.startswith("evac_controller_leader")
        )

    wait_until(lambda: count_leaders() == 1, "one leader")
    cluster.kill_processes(*cluster.list_process_names("etcd"))
    wait_until(lambda: count_leaders() == 0, "no leader")
    cluster.kill_processes("controller-0")
    cluster.start_process("controller-0")
    assert interface.get_metrics() == {
        'evac_certificate_remaining_seconds{controller="controller-0"}': float("inf"),
        'evac_controller_ready{controller="controller-0"}': 0,
        'evac_controller_leader{controller="controller-0"}': 0,
    }
    assert interface.send_request("GET", "/api/v1/overview").status == 503


def test_bulk_push_spans_several_commits(start_cluster, tmp_path):
    cluster = start_cluster(servers=3, disks_per_server=22, racks=3)
    interface = HttpInterface(cluster)
    expected = {disk: index / 1000 for index, disk in enumerate(cluster.list_disk_ids())}
    scores = [{"id": disk, "risk": risk} for disk, risk in expected.items()]
    response = interface.send_request("POST", BULK_PATH, [*scores, {"id": "disk-999", "risk": 0}])
    assert response.status == 404
    assert set(get_external_risks(cluster).values()) == {None}
    assert interface.send_request("POST", BULK_PATH, scores).parse_json() == {"score_count": 66}
    assert get_external_risks(cluster) == expected

    path = tmp_path / "scores.csv"
    path.write_text("id;risk\n" + "".join(f"{disk};none\n" for disk in expected) + "disk-1;high\n")
    assert f"{path}: row 68" in cluster.run("disk", "import-risk", path, expected_status=1).stderr
    assert get_external_risks(cluster) == expected
    path.write_text(path.read_text().replace("disk-1;high\n", ""))
    assert cluster.run_json("disk", "import-risk", path) == {"score_count": 66}
    assert set(get_external_risks(cluster).values()) == {None}


def test_events_and_json_logs_explain_each_drain(cluster):
    controllers = cluster.list_process_names("controller")
    settings = 'log_format = "json"\nhttp_host_names = ["evac.example"]\n'
    for name in controllers:
        Path(cluster.get_process(name)["log_path"]).unlink()
        restart_with_config(cluster, name, lambda text: settings + text)
    cluster.create_volume("data", "16MiB")
    cluster.connect("data").pwrite(b"x" * 16 * MIB, 0)
    interface = HttpInterface(cluster)
    path = "/api/v1/disks/disk-1"
    headers = {"Host": "evac.example"}
    assert interface.send_request("PUT", f"{path}/risk", {"risk": 0.9}, headers).status == 200
    assert json.loads(interface.get_text(path))["external_risk"] == 0.9
    cluster.run("sim", "degrade", "disk-2")
    cluster.run("disk", "drain", "disk-3")

    def get_messages(disk):
        events = cluster.run_json("events", "--disk", disk)
        return {event["kind"]: event["message"] for event in events}

    reasons = {"disk-1": "external score 0.90", "disk-2": "sectors|errors", "disk-3": "operator"}
    for disk, reason in reasons.items():
        wait_until(lambda: "drained" in get_messages(disk), f"the drained event of {disk}")
        assert re.search(reason, get_messages(disk)["flagged"])
    logs = "".join(cluster.read_logs()[f"{name}/process.log"] for name in controllers)
    records = [json.loads(line) for line in logs.splitlines()]
    assert {"kind": "flagged", "disk": "disk-1", "detail": get_messages("disk-1")["flagged"]} in [
        record["fields"] for record in records if record["event"] == "disk event"
    ]


def test_occupied_http_port_is_a_fatal_error_in_the_log(base_port, tmp_path):
    path = tmp_path / "controller.toml"
    text = (
        f'role = "controller"\nname = "c"\nlog_format = "json"\nlisten = "127.0.0.1:{base_port}"\n'
        f'etcd = ["127.0.0.1:{base_port + 1}"]\nhttp_listen = "127.0.0.1:{base_port + 2}"\n'
    )
    path.write_text(text)
    with socket.create_server(("127.0.0.1", base_port + 2)):
        record = json.loads(run_evac("run", path, expected_status=1).stderr)
    assert record["event"] == "fatal error" and str(base_port + 2) in record["fields"]["cause"]
    path.write_text(text.replace('http_listen = "127.0.0.1', 'http_listen = "0.0.0.0'))
    assert "needs TLS" in run_evac("run", "--check", path, expected_status=1).stderr


def test_certificate_role_decides_access(start_cluster):
    cluster = start_cluster(tls=True, servers=3, racks=3)
    cluster.run("certificates", "issue", "monitor", "prometheus")
    cluster.run("certificates", "issue", "client", "alice", "--volume", "data")
    cluster.run("certificates", "issue", "scorer", "model")
    certificates = cluster.directory / "certificates"

    def connect_as(identity):
        credentials = certificates / identity if identity else None
        context = create_tls_context(certificates / "operator", credentials)
        context.check_hostname = True
        return HttpInterface(cluster, context=context)

    assert connect_as("operator").url.startswith("https://")
    read_statuses = {"alice": 403, "gateway-0": 403, "controller-0": 403, "prometheus": 200}
    for identity, read_status in read_statuses.items():
        assert connect_as(identity).send_request("GET", "/metrics").status == read_status
        assert connect_as(identity).send_request("POST", BULK_PATH, [VALID_SCORE]).status == 403
    for unauthenticated in (connect_as(None), HttpInterface(cluster)):
        with pytest.raises((ssl.SSLError, ConnectionError, http.client.BadStatusLine)):
            unauthenticated.send_request("POST", BULK_PATH, [VALID_SCORE])
    metrics = connect_as("prometheus").get_metrics()
    assert metrics["evac_min_copies"] == 3
    remaining_seconds = metrics['evac_certificate_remaining_seconds{controller="controller-0"}']
    assert remaining_seconds / 86400 == pytest.approx(5 * 365, abs=1)
    assert get_external_risks(cluster)["disk-1"] is None
    for identity in ("model", "operator"):
        assert connect_as(identity).send_request("POST", BULK_PATH, [VALID_SCORE]).status == 200
    cluster.wait_for_disk_state("disk-1", "drained")
