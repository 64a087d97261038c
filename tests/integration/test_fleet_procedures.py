"""The procedures of the runbook that involve every machine of an installed cluster."""

import shutil

import pytest

from harness.cluster import MIB
from harness.polling import wait_until
from installed_fleet import get_host, install_fleet
from recorded_load import record_load
from volume_data import assert_contents, assert_three_copies, create_filled_volume

SERVERS = ["server-1", "server-2", "server-3", "server-4"]
GATEWAYS = ["spare-5", "spare-6"]


@pytest.fixture
def fleet(tmp_path):
    with install_fleet(tmp_path) as installed_fleet:
        yield installed_fleet


def list_hazards(fleet, *target):
    return fleet.run_json("maintenance", "check", *target, expected_status=None)["hazards"]


def list_event_messages(fleet, kind):
    return [event["message"] for event in fleet.run_json("events") if event["kind"] == kind]


def test_authority_is_rotated_under_load(fleet, tmp_path):
    former_credentials = shutil.copytree(fleet.path, tmp_path / "former")
    assert "is `trust`" in fleet.run("certificates", "rotate", "retire", expected_status=1).stderr
    with record_load(fleet, 2 * MIB) as load:
        for step, next_step in [("trust", "reissue"), ("reissue", "retire"), ("retire", None)]:
            fleet.run("certificates", "rotate", step)
            fleet.prepare_bundles()
            for machine in SERVERS:
                if next_step and machine == "server-4":
                    result = fleet.run("certificates", "rotate", next_step, expected_status=1)
                    assert "server-4" in result.stderr
                fleet.update_machine(machine)
                load.wait_for_progress(5)
            load.stop_clients()
            for machine in GATEWAYS:
                fleet.update_machine(machine)
            load.start_clients()
            fleet.wait_until_healthy()
    assert (fleet.path / "ca-cert.pem").read_text().count("BEGIN CERTIFICATE") == 1
    shutil.copy(fleet.path / "ca-cert.pem", former_credentials)
    result = fleet.run("status", "--cluster", former_credentials, expected_status=1)
    assert "unknown ca" in result.stderr


def wait_for_etcd_members(fleet, member_count):
    def count_members():
        processes = fleet.run_json("process", "list")
        return sum(process["up"] for process in processes if process["role"] == "etcd")

    wait_until(lambda: count_members() == member_count, f"{member_count} etcd members")


def test_etcd_grows_to_five_members_under_load(fleet):
    added_machines = ["server-4", "spare-5"]
    for machine in added_machines:
        fleet.machine_roles[machine] += " etcd"
    fleet.prepare_bundles()
    contents = create_filled_volume(fleet, "kept", MIB)
    with record_load(fleet, 2 * MIB) as load:
        for machine in SERVERS[:3] + added_machines:
            fleet.install_bundle(machine)
        for machine in added_machines:
            fleet.start_roles(machine, "etcd")
        for machine in SERVERS[:3]:
            fleet.stop_roles(machine, "controller")
            fleet.start_roles(machine, "controller")
            load.wait_for_progress(5)
        wait_for_etcd_members(fleet, 5)
        fleet.wait_until_healthy()
    for machine in SERVERS + ["spare-5"]:
        fleet.stop_roles(machine, "etcd")
    for machine in SERVERS[1:] + ["spare-5"]:
        fleet.start_roles(machine, "etcd")
    wait_for_etcd_members(fleet, 4)
    create_filled_volume(fleet, "later", MIB)
    assert_contents(fleet.connect("kept"), contents)


def test_controller_moves_to_another_machine_under_load(fleet):
    fleet.machine_roles["spare-5"] += " controller"
    fleet.prepare_bundles()
    for machine in GATEWAYS:
        fleet.update_machine(machine)
    with record_load(fleet, 2 * MIB) as load:
        for machine in SERVERS:
            fleet.update_machine(machine)
        # The last server is still starting, so its disks can be offline.
        fleet.wait_until_healthy()
        for machine in SERVERS[:3]:
            fleet.stop_roles(machine, "controller")
        wait_until(lambda: fleet.get_status()["leader"] == "spare-5-controller", "the new leader")
        assert {disk["state"] for disk in fleet.list_disks()} == {"active"}
        for machine in SERVERS[1:3]:
            fleet.start_roles(machine, "controller")
        fleet.machine_roles["server-1"] = "storage etcd"
        fleet.prepare_bundles()
        for machine in SERVERS:
            fleet.update_machine(machine)
        load.wait_for_progress(5)
        fleet.wait_until_healthy()


@pytest.mark.parametrize("informed_count", [0, 3])
def test_leader_at_an_unknown_address_takes_no_disk_offline(fleet, informed_count):
    """The leader restarts at an address that only `informed_count` of 4 servers have."""
    def edit_file(machine, role, old, new):
        path = fleet.directory / machine / f"etc/evacstore/{role}.toml"
        path.write_text(path.read_text().replace(old, new))

    leader = wait_until(lambda: fleet.get_status()["leader"]).removesuffix("-controller")
    old_address = f"{get_host(leader)}:{fleet.base_port + 2}"
    new_address = f"{get_host(leader)}:{fleet.base_port + 100}"
    for machine in SERVERS[:informed_count]:
        edit_file(machine, "storage", "controllers = [", f'controllers = ["{new_address}", ')
        fleet.stop_roles(machine, "storage")
        fleet.start_roles(machine, "storage")
        fleet.wait_until_healthy()
    offline_events = list_event_messages(fleet, "offline")
    edit_file(leader, "controller", old_address, new_address)
    fleet.stop_roles(leader, "controller")
    fleet.start_roles(leader, "controller")
    wait_until(lambda: not fleet.get_status()["leader"].startswith(leader), "another leader")
    assert list_event_messages(fleet, "offline") == offline_events


def test_maintenance_keeps_a_majority_of_etcd(fleet):
    wait_until(lambda: not list_hazards(fleet, "--server", "server-1"), "a safe stop")
    processes = fleet.run_json("maintenance", "check", "--server", "server-1")["processes"]
    assert [process.split(" at ")[0] for process in processes] == ["etcd member", "controller"]
    fleet.stop_roles("server-2", "etcd")

    def has_only_etcd_hazard(target):
        """A late heartbeat adds a hazard for a moment, but must never remove this one."""
        hazards = list_hazards(fleet, *target)
        assert any("etcd members would remain" in hazard for hazard in hazards), hazards
        return len(hazards) == 1 and hazards[0].startswith("1 etcd") and hazards[0]

    for target in (["--server", "server-1"], ["--rack", "rack-1"], ["--host", "127.0.0.11"]):
        hazard = wait_until(lambda: has_only_etcd_hazard(target), f"one hazard for {target=}")
        assert get_host("server-2") in hazard
    for server in ("server-2", "server-4"):
        wait_until(lambda: not list_hazards(fleet, "--server", server), f"a safe stop of {server}")
    fleet.stop_roles("server-1", "controller")
    fleet.stop_roles("server-3", "controller")
    assert any("0 controllers" in hazard for hazard in list_hazards(fleet, "--server", "server-2"))


def test_reinstalled_server_finds_its_disks(fleet):
    contents = create_filled_volume(fleet, "volume", 4 * MIB)
    disk_ids = fleet.list_disk_ids("server-4")
    fleet.stop_roles("server-4")
    root = fleet.directory / "server-4"
    for name in ("etc", "var"):
        shutil.rmtree(root / name)
    bundle = fleet.pki / "bundles/server-4.json"
    result = fleet.run("setup", bundle, "--root", root, "--yes", "--device", root / "a", root / "b")
    assert "no drive is blank" in result.stderr
    fleet.start_roles("server-4")
    assert_three_copies(fleet)
    assert fleet.list_disk_ids("server-4") == disk_ids
    assert_contents(fleet.connect("volume"), contents)
