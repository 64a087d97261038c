"""The checks of `evac status` that concern processes, certificates, telemetry and clients."""

import http.client
import json
import re
from pathlib import Path

import nbd
import pytest

from background import repeat_in_background
from harness.cluster import BLOCK_SIZE, MIB, Cluster
from harness.polling import wait_until
from http_interface import HttpInterface
from rpc_connection import create_tls_context, split_address
from volume_data import (
    assert_contents, create_filled_volume, wait_for_all_controllers, write_contents,
)

SMALL_CLUSTER = {"servers": 3, "disks_per_server": 1, "racks": 3}


def get_checks(cluster):
    return {check["code"]: check for check in cluster.get_status()["checks"]}


def wait_for_problems(cluster, **expected_severities):
    """Waits until exactly these checks are above `info`, and returns all checks by code."""

    def get_expected_checks():
        checks = get_checks(cluster)
        severities = {
            code: check["severity"] for code, check in checks.items() if check["severity"] != "info"
        }
        return severities == expected_severities and checks

    return wait_until(get_expected_checks, f"{expected_severities=}")


def raise_nospace_alarm(cluster):
    certificates = cluster.directory / "certificates"
    connection = http.client.HTTPSConnection(
        *split_address(cluster.get_process("etcd-0")["address"]),
        context=create_tls_context(certificates / "etcd-0", certificates / "controller-0/etcd"),
    )
    body = {"action": "ACTIVATE", "alarm": "NOSPACE", "memberID": "1"}
    connection.request("POST", "/v3/maintenance/alarm", json.dumps(body))
    assert connection.getresponse().status == 200
    connection.close()


def test_controller_that_a_server_does_not_list_is_named(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    path = cluster.directory / "storage-0/config.toml"
    address = cluster.get_process("controller-2")["address"]
    path.write_text(path.read_text().replace(f', "{address}"', ""))
    cluster.kill_processes("storage-0", "controller-2")
    for name in ("storage-0", "controller-2"):
        cluster.start_process(name)
    check = wait_until(lambda: get_checks(cluster).get("controller_unreached"), "the check")
    assert check["message"].endswith(": controller-2 (by storage-0)")


def test_dead_processes_are_named_until_they_return_or_are_forgotten(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    assert cluster.get_status()["checks"] == []
    wait_for_all_controllers(cluster, lambda client: len(client.run_json("process", "list")) == 8,
                             "a list of 8 processes")
    assert "stop it first" in cluster.run(
        "process", "forget", "gateway-1", expected_status=1).stderr

    cluster.kill_processes("etcd-2", "controller-2", "gateway-1")
    checks = wait_for_problems(
        cluster, etcd_member_down="degraded", controller_down="degraded", gateway_down="degraded")
    assert cluster.get_process("etcd-2")["address"] in checks["etcd_member_down"]["message"]
    assert "1 of 3 controllers are down: controller-2" in checks["controller_down"]["message"]
    assert "1 of 2 gateways are down: gateway-1" in checks["gateway_down"]["message"]
    # Another controller can answer, which counts the 5 s from its own reports.
    wait_until(lambda: [row["role"] for row in cluster.run_json("process", "list")
                        if not row["up"]] == ["controller", "etcd", "gateway"], "three down roles")
    assert "is not ready" in cluster.run(
        "status", "--wait", "--timeout", "1s", expected_status=1).stderr

    # The only running controller has never heard the dead processes.
    cluster.kill_processes("controller-0", "controller-1")
    cluster.start_process("controller-0")
    wait_for_problems(
        cluster, etcd_member_down="degraded", controller_down="critical", gateway_down="degraded")
    series = 'evac_health_check{code="controller_down",severity="critical"}'
    wait_until(lambda: series in HttpInterface(cluster).get_metrics(), series)
    cluster.run("process", "forget", "gateway-1")
    assert "gateway_down" not in get_checks(cluster)
    cluster.run("process", "forget", "gateway-1", expected_status=1)

    cluster.start_all()
    # One of the three servers can still be in the delay between two connection attempts.
    assert get_checks(cluster).keys() <= {"controller_unreached"}
    wait_until(lambda: not get_checks(cluster), "a status without checks", timeout=5)


def test_status_explains_an_outage_of_etcd_or_of_all_controllers(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER, gateways=1)
    cluster.pause_processes("etcd-1", "etcd-2")
    checks = wait_for_problems(cluster, etcd_no_quorum="critical", no_leader="critical")
    assert "it runs, but reaches no quorum" in checks["etcd_no_quorum"]["message"]
    assert "Of 3 etcd members, 2 down and 1 without a quorum" in checks["etcd_no_quorum"]["message"]
    assert "offline_servers" not in checks
    cluster.kill_processes("storage-1")
    check = wait_until(lambda: get_checks(cluster).get("offline_servers"), "a silent server")
    assert check["message"].endswith(": storage-1")

    cluster.kill_processes(*cluster.list_process_names("controller"))
    status = cluster.run_json("status", expected_status=1)
    assert (status["health"], status["min_copies"]) == ("critical", None)
    assert [check["code"] for check in status["checks"]] == ["no_controller"]
    cluster.start_process("controller-0")
    output = cluster.run("status", expected_status=1).stdout
    assert re.search(r"controllers_not_ready \(critical\).*etcd", output), output


def test_volumes_stay_readable_while_etcd_has_no_space(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    contents = create_filled_volume(cluster, "closed", 2 * MIB)
    cluster.create_volume("owned", "1MiB")
    owner = cluster.connect("owned")
    write_contents(owner, bytes(MIB))
    handle = cluster.connect("closed", gateway=1)

    raise_nospace_alarm(cluster)
    checks = wait_for_problems(cluster, etcd_alarm="critical", no_leader="critical")
    assert "NOSPACE" in checks["etcd_alarm"]["message"]
    write_contents(owner, contents[:MIB])
    assert_contents(owner, contents[:MIB])
    late_handle = cluster.connect("closed")
    assert_contents(late_handle, contents)
    with pytest.raises(nbd.Error, match="EPERM"):
        late_handle.pwrite(bytes(BLOCK_SIZE), 0)
    assert_contents(handle, contents)
    with pytest.raises(nbd.Error) as error:
        handle.pwrite(bytes(BLOCK_SIZE), 0)
    assert error.value.errno == "ENOSPC"
    result = cluster.run("volume", "create", "new", "--size", "1MiB", expected_status=1)
    assert "etcd has the alarm NOSPACE" in result.stderr

    address = cluster.get_process("etcd-0")["address"]
    for command in re.findall(r"`etcdctl ([a-z ]+)`", checks["etcd_alarm"]["action"]):
        assert cluster.run_etcdctl(address, *command.split()).returncode == 0, command
    cluster.wait_until_healthy()
    handle.pwrite(bytes(BLOCK_SIZE), 0)
    assert_contents(handle, bytes(BLOCK_SIZE) + contents[BLOCK_SIZE:])
    wait_until(
        lambda: any(row["error"] for row in cluster.run_json("audit", volume="new")),
        "the audit record of the refused command")


def test_certificates_are_named_before_and_after_they_expire(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER, gateways=1, tls=True)
    assert cluster.get_status()["checks"] == []

    def renew_certificate(name, lifetime):
        cluster.kill_processes(name)
        cluster.run("certificates", "renew", name, "--lifetime", lifetime)
        cluster.start_process(name)

    def is_named_by_controller_0(code, severity, name):
        response = interface.send_request("GET", "/api/v1/overview")
        checks = response.parse_json()["status"]["checks"] if response.status == 200 else []
        return any((check["code"], check["severity"]) == (code, severity)
                   and name in check["message"] for check in checks)

    operator = cluster.directory / "certificates/operator"
    interface = HttpInterface(cluster, context=create_tls_context(operator, operator))
    renew_certificate("controller-1", "30d")
    wait_until(lambda: is_named_by_controller_0("certificate_expiring", "info", "controller-1"),
               "a notice about another controller")
    renew_certificate("etcd-2", "7d")
    wait_until(lambda: is_named_by_controller_0("certificate_expiring", "degraded", "etcd etcd-2"),
               "a warning about an etcd member")
    cluster.run("status", "--wait", "--timeout", "60s")

    renew_certificate("storage-0", "5s")
    wait_until(lambda: is_named_by_controller_0("certificate_expired", "critical", "storage-0"),
               "the expiry of a connected server")
    controllers = cluster.list_process_names("controller")
    cluster.kill_processes(*controllers)
    for name in controllers:
        cluster.start_process(name)
    wait_until(lambda: is_named_by_controller_0("certificate_expired", "critical", "storage-0"),
               "the expiry of a refused server")
    renew_certificate("storage-0", "365d")
    cluster.run("status", "--wait", "--timeout", "30s")


def test_disk_without_smart_data_is_named_until_it_has_a_pushed_score(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER, gateways=1)
    (disk_id,) = cluster.list_disk_ids("storage-0")
    path = Path(cluster.get_process("storage-0")["config_path"])
    cluster.kill_processes("storage-0")
    path.write_text(re.sub(r"(simulated_disk_model|firmware) = .*", "", path.read_text()))
    cluster.start_process("storage-0")
    check = wait_until(lambda: get_checks(cluster).get("missing_telemetry"), "missing_telemetry")
    assert re.match(f"1 disks report no SMART data.*: {disk_id} on storage-0$", check["message"])
    cluster.run("disk", "set-risk", disk_id, 0.01)
    assert "missing_telemetry" not in get_checks(cluster)


def test_waiting_requests_count_in_the_p99_and_become_a_check(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER, gateways=1)
    create_filled_volume(cluster, "stalled", MIB)
    cluster.create_volume("idle", "1MiB")
    handle = cluster.connect("stalled")
    cluster.pause_processes("storage-0", "storage-1")
    cookie = handle.aio_pread(nbd.Buffer(BLOCK_SIZE), 0)
    checks = wait_for_problems(cluster, missing_copies="critical", awaited_disks="critical",
                               stalled_clients="degraded")
    assert re.match("1 requests .* the volumes stalled$", checks["stalled_clients"]["message"])
    wait_for_all_controllers(
        cluster, lambda client: "stalled_clients" in get_checks(client), "stalled_clients")
    status = cluster.get_status()
    assert status["read_p99_seconds"] >= 10 and status["waiting_request_count"] == 1
    stalled, idle = cluster.run_json("volume", "stats")
    assert (stalled["stalled_requests"], idle["stalled_requests"]) == (1, 0)
    assert stalled["read"]["p99_seconds"] >= 10

    cluster.resume_processes("storage-0", "storage-1")
    while not handle.aio_command_completed(cookie):
        handle.poll(-1)
    wait_for_all_controllers(cluster, Cluster.find_healthy_status, "health=ok")
    assert cluster.get_status()["waiting_request_count"] == 0


def test_batch_that_cannot_drain_is_named_and_a_drain_under_load_raises_no_alarm(start_cluster):
    cluster = start_cluster(servers=4, disks_per_server=1, racks=4, gateways=1)
    contents = create_filled_volume(cluster, "data", 16 * MIB)
    handle = cluster.connect("data")

    def assert_no_alarm():
        status = cluster.get_status()
        assert (status["health"], status["failed_request_count"]) == ("ok", 0), status
        assert "batch_cannot_drain" not in [check["code"] for check in status["checks"]]

    disk_id = cluster.list_disk_ids()[0]
    with repeat_in_background(lambda: write_contents(handle, contents), 0):
        with repeat_in_background(assert_no_alarm):
            cluster.run("disk", "drain", disk_id, "--wait")
    cluster.run("disk", "undrain", disk_id)

    create_filled_volume(cluster, "large", 48 * MIB)
    check = wait_until(lambda: get_checks(cluster).get("batch_cannot_drain"), "batch_cannot_drain")
    assert "firmware='FW0" in check["message"]


def test_absent_hardware_is_named_after_its_repair(cluster):
    create_filled_volume(cluster, "volume", 8 * MIB)
    failed_id = cluster.list_disk_ids("storage-0")[0]
    cluster.run("sim", "fail", failed_id)
    cluster.wait_for_disk_state(failed_id, "failed")
    cluster.wait_until_healthy()
    cluster.kill_processes("storage-1")
    wait_for_all_controllers(
        cluster, lambda client: "offline_servers" in get_checks(client), "offline_servers")
    cluster.wait_until_healthy()
    checks = get_checks(cluster)
    assert checks["offline_servers"]["message"].endswith(": storage-1")
    assert checks["failed_disks"]["message"].endswith(f": {failed_id} on storage-0")
    cluster.start_process("storage-1")
    cluster.run("disk", "remove", failed_id)
    wait_until(lambda: not get_checks(cluster), "a status without checks")
