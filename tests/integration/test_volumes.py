"""Volume semantics: thin allocation, durability, atomicity, partial writes and writer fencing."""

import os
import random
import time
from concurrent.futures import ThreadPoolExecutor

import nbd
import pytest
from history.nbd_client import COMMAND_WRITE, NbdClient, NbdError, parse_uri

from background import drain_continuously, move_block
from data_directories import find_stored_copies
from harness.cluster import BLOCK_SIZE, MIB
from harness.polling import DEFAULT_TIMEOUT, wait_until
from rpc_connection import SUCCESS, RpcConnection
from volume_data import assert_contents, assert_three_copies, create_filled_volume, get_used_bytes


def test_new_volume_is_thin_and_reads_as_zeros(start_cluster):
    cluster = start_cluster(extent_size="16MiB")
    used_before = get_used_bytes(cluster)
    cluster.create_volume("volume", "4GiB")
    handle = cluster.connect("volume")
    assert handle.get_size() == 4096 * MIB
    for offset in (0, 2047 * MIB, 4095 * MIB):
        assert_contents(handle, bytes(MIB), offset)
    assert get_used_bytes(cluster) == used_before
    block = os.urandom(BLOCK_SIZE)
    handle.pwrite(block, 4096 * MIB - BLOCK_SIZE)
    assert_contents(handle, bytes(MIB - BLOCK_SIZE) + block, 4095 * MIB)


@pytest.mark.parametrize("shared", [False, True], ids=["ordinary", "shared"])
def test_write_is_on_three_disks_when_acknowledged_without_flush(start_cluster, shared):
    cluster = start_cluster(plaintext_disks="true")
    cluster.create_volume("volume", MIB, shared)
    handle, servers = cluster.connect("volume"), cluster.list_process_names("storage")
    handle.pwrite(os.urandom(BLOCK_SIZE), 0)
    cluster.run("sim", "slow", cluster.locate_block("volume", 0)["disks"][2], "--latency", "300ms")
    block = os.urandom(BLOCK_SIZE)
    handle.pwrite(block, 0)
    cluster.kill_processes(*servers)
    assert len(find_stored_copies(cluster, block)) >= 3
    cluster.start_all()
    assert_contents(cluster.connect("volume", gateway=1), block)


def test_partial_writes_trims_and_zeroes_match_a_model_during_drains(cluster):
    expected = bytearray(create_filled_volume(cluster, "volume", 4 * MIB))
    handle, reader = cluster.connect("volume"), cluster.connect("volume", gateway=1)
    generator = random.Random(1)
    final_cutover_count = cluster.get_status()["cutovers_total"] + 20

    def apply_operations():
        for _ in range(40):
            length = 512 * generator.randint(1, 300)
            offset = 512 * generator.randrange((len(expected) - length) // 512)
            if generator.random() < 0.7:
                expected[offset:offset + length] = contents = generator.randbytes(length)
                handle.pwrite(contents, offset)
            else:
                expected[offset:offset + length] = bytes(length)
                handle.zero(length, offset)
        offset = BLOCK_SIZE * generator.randrange(len(expected) // BLOCK_SIZE)
        expected[offset:offset + BLOCK_SIZE] = bytes(BLOCK_SIZE)
        handle.trim(BLOCK_SIZE, offset)
        assert_contents(reader, expected)
        return cluster.get_status()["cutovers_total"] >= final_cutover_count

    with drain_continuously(cluster):
        wait_until(apply_operations, "20 cutovers", interval=0)
    assert_three_copies(cluster)
    assert_contents(reader, expected)


def test_concurrent_partial_writes_to_one_block_are_all_kept(cluster):
    cluster.create_volume("volume", MIB)
    handles = [cluster.connect("volume") for _ in range(8)]
    part_size = BLOCK_SIZE // len(handles)
    with ThreadPoolExecutor(len(handles)) as executor:
        for _ in range(30):
            parts = [os.urandom(part_size) for _ in handles]
            list(executor.map(
                lambda index: handles[index].pwrite(parts[index], index * part_size),
                range(len(handles)),
            ))
            assert_contents(handles[0], b"".join(parts))


@pytest.mark.parametrize("event", ["none", "gateway_restart", "other_writer"])
def test_connections_opened_at_once_through_one_gateway_do_not_fence_each_other(cluster, event):
    export = parse_uri(cluster.create_volume("volume", MIB))
    with ThreadPoolExecutor(8) as executor:
        for _ in range(5):
            clients = list(executor.map(NbdClient, [export] * 8, [DEFAULT_TIMEOUT] * 8))
            for client in clients * 2:
                client.write_range(0, os.urandom(BLOCK_SIZE))
            for client in clients:
                client.close()
            if event == "gateway_restart":
                cluster.kill_processes("gateway-0")
                cluster.start_process("gateway-0")
            elif event == "other_writer":
                cluster.connect("volume", gateway=1).pwrite(os.urandom(BLOCK_SIZE), 0)


def test_zeroed_blocks_stay_zero_when_a_replica_missed_the_request(cluster):
    contents = create_filled_volume(cluster, "volume", MIB)
    absent_id, *other_ids = cluster.locate_block("volume", 0)["disks"]
    server, handle = cluster.get_disk(absent_id)["server"], cluster.connect("volume")
    cluster.kill_processes(server)
    handle.trim(BLOCK_SIZE, 0)
    handle.zero(BLOCK_SIZE, BLOCK_SIZE)
    cluster.start_process(server)
    cluster.run("disk", "drain", *other_ids, "--wait")
    assert_three_copies(cluster)
    assert_contents(handle, bytes(2 * BLOCK_SIZE) + contents[2 * BLOCK_SIZE:])


def test_shared_volume_refuses_a_partial_block(cluster):
    uri = cluster.create_volume("volume", MIB, shared=True)
    client, contents = NbdClient(parse_uri(uri), DEFAULT_TIMEOUT), os.urandom(2 * BLOCK_SIZE)
    client.write_range(0, contents)
    for offset, length in [(0, 4096), (4096, BLOCK_SIZE), (0, BLOCK_SIZE + 4096)]:
        with pytest.raises(NbdError):
            client.write_range(offset, os.urandom(length))
    assert_contents(cluster.connect("volume", gateway=1), contents)


@pytest.mark.parametrize("event", ["none", "storage_restart", "move"])
def test_writer_on_another_gateway_fences_the_previous_writer(cluster, event):
    cluster.create_volume("volume", 8 * MIB)
    expected = bytearray(os.urandom(8 * MIB))
    old_writer = cluster.connect("volume")
    old_writer.pwrite(bytes(expected), 0)

    def take_over(gateway):
        """A writer is ended only while its gateway is silent."""
        cluster.pause_processes(f"gateway-{1 - gateway}")
        writer = cluster.connect("volume", gateway)
        expected[:BLOCK_SIZE] = block = os.urandom(BLOCK_SIZE)
        writer.pwrite(block, 0)
        cluster.resume_processes(f"gateway-{1 - gateway}")
        return writer

    new_writer = take_over(1)
    if event == "storage_restart":
        cluster.kill_processes(*cluster.list_process_names("storage"))
        cluster.start_all()
    elif event == "move":
        move_block(cluster, "volume", 0, cluster.locate_block("volume", 0)["disks"][0])
    # Extents that the new writer has not accessed come first.
    for offset in reversed(range(0, len(expected), MIB)):
        with pytest.raises(nbd.Error):
            old_writer.pwrite(os.urandom(BLOCK_SIZE), offset)
    assert_contents(new_writer, expected)

    returning_writer = take_over(0)
    with pytest.raises(nbd.Error):
        new_writer.pwrite(os.urandom(BLOCK_SIZE), 0)
    assert_contents(returning_writer, expected)


@pytest.mark.parametrize("has_written", [False, True], ids=["first_write", "later_write"])
def test_abandoned_write_does_not_overwrite_a_later_acknowledged_one(cluster, has_written):
    old_writer = NbdClient(parse_uri(cluster.create_volume("volume", MIB)), DEFAULT_TIMEOUT)
    if has_written:
        old_writer.write_range(0, os.urandom(BLOCK_SIZE))
    cluster.pause_processes("gateway-0")
    old_writer.send_request(COMMAND_WRITE, 0, 4096, os.urandom(4096))
    new_writer, block = cluster.connect("volume", gateway=1), os.urandom(BLOCK_SIZE)
    new_writer.pwrite(block, 0)
    cluster.resume_processes("gateway-0")
    with pytest.raises(NbdError):
        old_writer.receive_reply()
    assert_contents(new_writer, block)
    new_writer.pwrite(block, BLOCK_SIZE)


def test_client_reconnects_through_the_same_gateway_after_its_crash(cluster):
    contents = create_filled_volume(cluster, "volume", 2 * MIB)
    cluster.kill_processes("gateway-0")
    cluster.start_process("gateway-0")
    handle, sector = cluster.connect("volume"), os.urandom(4096)
    handle.pwrite(sector, 0)
    assert_contents(cluster.connect("volume", gateway=1), sector + contents[4096:])


def test_connection_to_a_deleted_volume_cannot_reach_its_successor(cluster):
    create_filled_volume(cluster, "volume", MIB)
    old_handle = cluster.connect("volume")
    old_handle.pwrite(os.urandom(BLOCK_SIZE), 0)
    cluster.run("volume", "delete", "volume", "--force")
    cluster.create_volume("volume", MIB)
    assert_contents(cluster.connect("volume"), bytes(MIB))

    def is_write_refused():
        try:
            old_handle.pwrite(os.urandom(BLOCK_SIZE), 0)
        except nbd.Error:
            return True
        return False

    wait_until(is_write_refused, "a refused write to the deleted volume")
    assert_contents(cluster.connect("volume", gateway=1), bytes(MIB))


def test_hdd_model_charges_a_seek_for_each_random_read(start_cluster):
    cluster = start_cluster(disk_model="hdd", servers=3, racks=3, disks_per_server=1)
    create_filled_volume(cluster, "volume", 4 * MIB)
    handle, block_indexes = cluster.connect("volume", gateway=1), range(62, 0, -2)
    start_time = time.monotonic()
    for block_index in block_indexes:
        handle.pread(BLOCK_SIZE, block_index * BLOCK_SIZE)
    # Half, because the layout can make some of these reads contiguous.
    assert time.monotonic() - start_time >= 0.008 * len(block_indexes) / 2


def test_delayed_duplicate_of_creation_does_not_revive_a_deleted_volume(cluster):
    create_volume_method, creation_id = 300, (12345, 67890)
    request = (create_volume_method, "revived", MIB, False, *creation_id)
    connection = RpcConnection(cluster.list_processes("controller")[0]["address"], None)
    wait_until(lambda: connection.call(*request) == SUCCESS, "the creation")
    cluster.run("volume", "delete", "revived")
    assert connection.call(*request) != SUCCESS
    assert cluster.run_json("volume", "list") == []
