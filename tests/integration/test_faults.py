"""Process faults under recorded load and during drains."""

import contextlib
import json
import os
import random
import subprocess

import pytest
from history.records import Outcome

from background import move_block, set_disk_latency, try_json_command, wait_for_move
from harness.cluster import BLOCK_SIZE, MIB
from harness.polling import wait_until
from harness.programs import run_program
from data_directories import empty_data_directory, restore_snapshot, save_snapshot
from recorded_load import record_load, record_load_during_drains
from volume_data import assert_contents, assert_three_copies, create_filled_volume

FAULTS = ["kill", "pause", "old_directory", "empty_directory"]


def query_etcd_voters(cluster):
    """Returns the status of each etcd member that answers, votes and knows a leader."""
    statuses = {}
    for member in cluster.list_processes("etcd"):
        result = cluster.run_etcdctl(member["address"], "endpoint", "status", "-w", "json")
        status = json.loads(result.stdout)[0]["Status"] if result.returncode == 0 else {}
        if status.get("leader") and not status.get("isLearner"):
            statuses[member["name"]] = status
    return statuses


def find_etcd_leader(cluster):
    def list_leaders():
        return [
            name for name, status in query_etcd_voters(cluster).items()
            if status["leader"] == status["header"]["member_id"]
        ]

    return wait_until(list_leaders, "an etcd leader")[0]


def find_replica_server(cluster, volume="ordinary"):
    return cluster.get_disk(cluster.locate_block(volume, 0)["disks"][0])["server"]


def wait_for_cutover(cluster):
    """Waits until a continuous drain has completed a move, which needs the whole map service."""

    def get_cutover_count():
        return (try_json_command(cluster, "status") or {}).get("cutovers_total", 0)

    cutover_count = wait_until(get_cutover_count, "cutovers_total > 0")
    wait_until(lambda: get_cutover_count() > cutover_count, f"cutovers_total > {cutover_count}")


def wait_for_recovery(cluster):
    """Waits until the previous fault has ended, so that the next one is a single fault."""

    def are_all_online():
        disks = try_json_command(cluster, "disk", "list")
        return disks and all(disk["state"] != "offline" for disk in disks)

    wait_until(lambda: len(query_etcd_voters(cluster)) == 3, "three voting etcd members")
    wait_until(are_all_online, "no offline disk")
    wait_until(
        lambda: (try_json_command(cluster, "status") or {}).get("min_copies") == 3, "min_copies=3"
    )


@contextlib.contextmanager
def inject_fault(cluster, load, fault, *names):
    """Takes processes down during a move, and returns them to service on exit."""
    if fault == "old_directory":
        for name in names:
            save_snapshot(cluster, name)
        wait_for_recovery(cluster)
        load.wait_for_progress()
        wait_for_cutover(cluster)
    wait_for_move(cluster)
    if fault == "pause":
        cluster.pause_processes(*names)
        yield
        cluster.resume_processes(*names)
        return
    cluster.kill_processes(*names)
    yield
    for name in names:
        if fault == "old_directory":
            restore_snapshot(cluster, name)
        elif fault == "empty_directory":
            empty_data_directory(cluster, name)
        cluster.start_process(name)


@pytest.mark.parametrize("fault", FAULTS)
def test_storage_server_fault_causes_no_client_error(cluster, fault):
    with record_load_during_drains(cluster) as load:
        with inject_fault(cluster, load, fault, find_replica_server(cluster)):
            load.wait_for_progress(100)
        load.wait_for_progress()
        wait_for_cutover(cluster)


@pytest.mark.parametrize("fault", FAULTS)
def test_fault_of_each_controller_causes_no_client_error(cluster, fault):
    """The elected controller is among the three that fail in turn."""
    with record_load_during_drains(cluster) as load:
        for name in cluster.list_process_names("controller"):
            with inject_fault(cluster, load, fault, name):
                load.wait_for_progress()
                wait_for_cutover(cluster)


@pytest.mark.parametrize("fault", FAULTS)
def test_etcd_member_rejoins_after_fault(cluster, fault):
    with record_load_during_drains(cluster) as load:
        name = find_etcd_leader(cluster)
        with inject_fault(cluster, load, fault, name):
            load.wait_for_progress()
            wait_for_cutover(cluster)
        wait_for_recovery(cluster)
        # Without a second member, the map changes only if the first one votes again.
        other_name = next(other for other in cluster.list_process_names("etcd") if other != name)
        with inject_fault(cluster, load, "kill", other_name):
            wait_for_cutover(cluster)


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_fault_of_etcd_leader_controller_and_storage_server_together(cluster, fault):
    with record_load_during_drains(cluster) as load:
        for controller in cluster.list_process_names("controller"):
            names = [find_etcd_leader(cluster), controller, find_replica_server(cluster)]
            with inject_fault(cluster, load, fault, *names):
                load.wait_for_progress()
            wait_for_recovery(cluster)


@pytest.mark.parametrize("fault", ["kill", "pause"])
@pytest.mark.parametrize("role", ["controller", "etcd"])
def test_io_continues_while_the_map_service_is_down(cluster, role, fault):
    with record_load_during_drains(cluster) as load:
        load.wait_for_progress()
        for volume in load.volumes:
            volume.start_recording([], [0], "--pattern=sequential").wait_for_exit()
            volume.start_recording([], [1], "--pattern=sequential").wait_for_exit()
        with inject_fault(cluster, load, fault, *cluster.list_process_names(role)):
            load.wait_for_progress(300)
        wait_for_cutover(cluster)


@pytest.mark.parametrize("gateway", ["gateway-0", "gateway-1"])
def test_gateway_killed_with_writes_in_flight(cluster, gateway):
    with record_load_during_drains(cluster, allowed_failure=Outcome.DISCONNECTED) as load:
        for _ in range(4):
            with inject_fault(cluster, load, "kill", gateway):
                pass
            load.wait_for_progress(20)


def test_controllers_killed_repeatedly_finish_a_drain(cluster):
    with record_load_during_drains(cluster) as load:
        controllers = cluster.list_process_names("controller")
        for index in range(8):
            with inject_fault(cluster, load, "kill", *controllers):
                load.wait_for_progress(1 + index)
        wait_for_cutover(cluster)


@pytest.mark.parametrize("stop_method", ["kill", "down"])
def test_stopping_every_process_during_a_drain_loses_nothing(cluster, stop_method):
    with record_load(cluster, allowed_failure=Outcome.DISCONNECTED) as load:
        for _ in range(2):
            disk_id = cluster.locate_block("ordinary", 0)["disks"][0]
            set_disk_latency(cluster, "50ms")
            cluster.run("disk", "drain", disk_id)
            wait_for_move(cluster)
            if stop_method == "kill":
                cluster.kill_processes(*cluster.list_process_names())
            else:
                cluster.stop_all()
            load.stop_clients()
            assert [process["pid"] for process in cluster.list_processes() if process["pid"]] == []
            cluster.start_all()
            set_disk_latency(cluster, "0ms")
            for volume in load.volumes:
                volume.read_all_blocks()
            load.start_clients()
            cluster.wait_for_disk_state(disk_id, "drained")
            load.wait_for_progress()


def test_server_with_old_disk_serves_no_stale_data_after_a_cold_start(start_cluster):
    cluster = start_cluster(servers=3, racks=3, disks_per_server=1)
    create_filled_volume(cluster, "volume", 8 * MIB)
    rolled_back, *others = cluster.list_process_names("storage")
    save_snapshot(cluster, rolled_back)
    contents = os.urandom(8 * MIB)
    cluster.connect("volume").pwrite(contents, 0)
    cluster.kill_processes(*cluster.list_process_names())
    restore_snapshot(cluster, rolled_back)
    cluster.start_all()
    assert_contents(cluster.connect("volume"), contents)
    assert_three_copies(cluster)
    # The server has caught up only if its disk alone restores the data.
    for server in others:
        cluster.run("sim", "fail", *cluster.list_disk_ids(server))
    for server in others:
        cluster.run("disk", "add", "--server", server)
    assert_contents(cluster.connect("volume", gateway=1), contents)


def test_rolled_back_etcd_member_with_a_lagging_one_does_not_roll_the_map_back(cluster):
    create_filled_volume(cluster, "first", MIB)
    rolled_back, lagging, current = cluster.list_process_names("etcd")
    save_snapshot(cluster, rolled_back)
    cluster.kill_processes(lagging)
    wait_until(lambda: cluster.run("evacuation", "resume", expected_status=None).returncode == 0)
    contents = create_filled_volume(cluster, "second", 4 * MIB)
    cluster.run("disk", "drain", *cluster.locate_block("first", 0)["disks"], "--wait")
    cluster.connect("first").pwrite(contents[:MIB], 0)
    location = cluster.locate_block("first", 0)

    controllers = cluster.list_process_names("controller")
    cluster.kill_processes(rolled_back, current, *controllers)
    restore_snapshot(cluster, rolled_back)
    # These processes may wait for the third member, but must not answer from the older map.
    for command in [
        *(["cluster", "start", name] for name in [rolled_back, lagging, *controllers]),
        ["volume", "create", "second", "--size", "1MiB"],
    ]:
        with contextlib.suppress(subprocess.TimeoutExpired):
            result = cluster.run(*command, expected_status=None, timeout=5)
            assert command[0] == "cluster" or result.returncode != 0, "volume `second` was lost"
    with contextlib.suppress(subprocess.TimeoutExpired):
        result = cluster.run(
            "volume", "locate", "first", "--block=0", "--json", expected_status=None, timeout=5
        )
        assert result.returncode != 0 or json.loads(result.stdout)["epoch"] >= location["epoch"]

    cluster.start_all()
    assert_three_copies(cluster)
    assert cluster.locate_block("first", 0)["epoch"] >= location["epoch"]
    assert_contents(cluster.connect("first", gateway=1), contents[:MIB])
    assert_contents(cluster.connect("second", gateway=1), contents)
    move_block(cluster, "second", 0, cluster.locate_block("second", 0)["disks"][0])


def test_short_outage_copies_only_changed_blocks(start_cluster):
    cluster = start_cluster(extent_size="8MiB", grace_period="10m")
    contents = create_filled_volume(cluster, "volume", 32 * MIB)
    server, handle = find_replica_server(cluster, "volume"), cluster.connect("volume")
    moved_before = cluster.get_status()["blocks_moved_total"]
    changed = os.urandom(4 * BLOCK_SIZE)
    cluster.kill_processes(server)
    handle.pwrite(changed, 0)
    wait_until(lambda: cluster.get_status()["min_copies"] == 2, "min_copies=2")
    cluster.start_process(server)
    assert_three_copies(cluster)
    assert cluster.get_status()["blocks_moved_total"] - moved_before <= 4
    assert_contents(handle, changed + contents[len(changed):])


def test_server_that_stays_down_is_replaced(cluster):
    with record_load(cluster):
        server = find_replica_server(cluster)
        disk_ids = cluster.list_disk_ids(server)
        cluster.kill_processes(server)
        for disk_id in disk_ids:
            cluster.wait_for_disk_state(disk_id, "offline", "failed")
        cluster.wait_until_healthy()
        assert not set(disk_ids) & set(cluster.locate_block("ordinary", 0)["disks"])
        assert cluster.get_process(server)["pid"] is None


def test_busy_healthy_cluster_starts_no_repair(cluster):
    def locate_extents():
        return [cluster.locate_block("ordinary", index) for index in range(0, 192, 16)]

    with record_load(cluster, rate=0) as load:
        status, locations = cluster.get_status(), locate_extents()
        uri = cluster.create_volume("bulk", 32 * MIB)
        run_program(
            "fio", "--name=load", "--ioengine=nbd", f"--uri={uri}", "--size=32m",
            "--rw=randrw", "--bs=64k", "--iodepth=128", "--time_based", "--runtime=5",
        )
        load.wait_for_progress()
        assert locate_extents() == locations
        for counter in ("cutovers_total", "blocks_moved_total"):
            assert cluster.get_status()[counter] == status[counter]
        assert {disk["state"] for disk in cluster.list_disks()} == {"active"}


def test_random_fault_sequence(cluster):
    """EVAC_FAULT_SEED and EVAC_FAULT_COUNT select another or a longer sequence."""
    seed = int(os.environ.get("EVAC_FAULT_SEED", "1"))
    generator = random.Random(seed)
    with record_load_during_drains(cluster) as load:
        for _ in range(int(os.environ.get("EVAC_FAULT_COUNT", "6"))):
            # The processes of one machine; each fault ends before the next begins.
            roles = generator.sample(["storage", "controller", "etcd"], generator.randint(1, 3))
            names = [generator.choice(cluster.list_process_names(role)) for role in roles]
            fault = generator.choice(["kill", "pause", "old_directory"])
            print(f"{seed=} {fault=} {names=}")
            with inject_fault(cluster, load, fault, *names):
                load.wait_for_progress(generator.randint(1, 60))
            load.wait_for_progress(generator.randint(1, 30))
            wait_for_recovery(cluster)


def test_member_that_missed_an_entry_serves_while_the_controllers_are_down(start_cluster):
    cluster = start_cluster(grace_period="10m")
    create_filled_volume(cluster, "volume", MIB)
    handle, block = cluster.connect("volume"), os.urandom(BLOCK_SIZE)
    disk_ids = cluster.locate_block("volume", 0)["disks"]
    lagging_server, other_server = (cluster.get_disk(disk_id)["server"] for disk_id in disk_ids[:2])
    cluster.pause_processes(lagging_server)
    cluster.wait_for_disk_state(disk_ids[0], "offline")
    handle.pwrite(block, 0)
    cluster.kill_processes(*cluster.list_process_names("controller"), other_server)
    cluster.resume_processes(lagging_server)
    assert handle.pread(BLOCK_SIZE, 0) == block
