"""What `evac key rotate` guarantees about the key files when it returns."""

import contextlib
import json
from concurrent.futures import ThreadPoolExecutor

from data_directories import get_data_directory
from harness.cluster import Cluster
from harness.polling import wait_until
from rpc_connection import encode_fields
from tcp_relay import run_address_relay


def has_key(cluster, name, key_id):
    encoded_id = encode_fields(int(key_id[:16], 16), int(key_id[16:], 16))
    return encoded_id in (get_data_directory(cluster, name) / "cluster-keys").read_bytes()


def test_every_key_file_holds_the_key_or_is_named(start_cluster):
    cluster = start_cluster(gateways=1)
    cluster.kill_processes("storage-5")
    names = cluster.list_process_names("storage")[:5] + cluster.list_process_names("controller")
    for restarted in names[:3]:
        # A restart moves the exchanges of that server out of phase with the others.
        cluster.kill_processes(restarted)
        cluster.start_process(restarted)
        result = cluster.run_json("key", "rotate")
        assert [name for name in names if not has_key(cluster, name, result["id"])] == []
    assert result["unconfirmed"] == ["server storage-5"]


def test_rotation_fails_if_a_running_server_cannot_store_the_key(start_cluster):
    cluster = start_cluster(servers=4, racks=4, gateways=1)
    (get_data_directory(cluster, "storage-3") / "cluster-keys").write_bytes(b"damaged")
    assert "server storage-3 lacks it" in cluster.run("key", "rotate", expected_status=1).stderr


def test_controller_that_missed_a_rotation_creates_a_newer_key(start_cluster):
    cluster = start_cluster(servers=3, racks=3, gateways=1)
    servers = cluster.list_process_names("storage")
    cluster.kill_processes("controller-0")
    previous_id = cluster.run_json("key", "rotate")["id"]
    wait_until(lambda: all(has_key(cluster, name, previous_id) for name in servers), "the key")
    cluster.pause_processes(*servers)
    cluster.kill_processes("controller-1", "controller-2")
    cluster.start_process("controller-0")
    with ThreadPoolExecutor() as executor:
        rotation = executor.submit(cluster.run_json, "key", "rotate")
        wait_until(lambda: len(cluster.run_json("key", "list")) > 1, "a second key")
        cluster.resume_processes(*servers)
    key_id = rotation.result()["id"]
    states = {key["id"]: key["state"] for key in cluster.run_json("key", "list")}
    assert (states[previous_id], states[key_id]) == ("retired", "current")


def test_key_that_only_a_paused_controller_holds_is_superseded(start_cluster):
    cluster = start_cluster(servers=3, racks=3, gateways=1)
    servers = cluster.list_process_names("storage")
    cluster.pause_processes(*servers)
    cluster.kill_processes("controller-1", "controller-2")
    with ThreadPoolExecutor() as executor:
        rotation = executor.submit(cluster.run_json, "key", "rotate")
        wait_until(lambda: len(cluster.run_json("key", "list")) > 1, "a second key")
        cluster.pause_processes("controller-0")
        cluster.start_process("controller-1")
        cluster.resume_processes(*servers)
    cluster.resume_processes("controller-0")
    key_id = rotation.result()["id"]
    assert [name for name in servers if not has_key(cluster, name, key_id)] == []
    wait_until(lambda: len(cluster.run_json("key", "list")) > 2, "the superseded key")
    keys = cluster.run_json("key", "list")
    assert [key["id"] for key in keys if key["state"] == "current"] == [key_id]


def test_slow_controllers_create_one_key(start_cluster, tmp_path):
    cluster = start_cluster(servers=3, racks=3, gateways=1)
    with contextlib.ExitStack() as stack:
        # The delay exceeds the 200 ms after which a request has been hedged to all controllers.
        relays = [stack.enter_context(run_address_relay([process["address"]], response_delay=0.3))
                  for process in cluster.list_processes("controller")]
        addresses = ["{}:{}".format(*relay.listener.getsockname()) for relay in relays]
        config_path = tmp_path / "client.toml"
        config_path.write_text(f"controllers = {json.dumps(addresses)}\n")
        key_id = Cluster(config_path, cluster.binary).run_json("key", "rotate")["id"]
    rotated_keys = [key for key in cluster.run_json("key", "list") if key["generation"] > 0]
    assert [(key["id"], key["generation"], key["state"]) for key in rotated_keys] == [
        (key_id, 1, "current")]
