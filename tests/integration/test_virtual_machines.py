"""The sessions of virtual machines that use printed options. All have one address."""

from xml.etree import ElementTree

import nbd
import pytest

from harness.programs import run_program
from tcp_relay import run_tcp_relay
from test_ownership import assert_write_refused, write_block
from virtual_machine import install_counter_guest, print_drive_options


@pytest.fixture
def start_on_volume(start_machine):
    """Returns a function that starts a machine with newly printed options."""
    return lambda cluster, volume, **flags: start_machine(
        *print_drive_options(cluster, volume, **flags))


@pytest.mark.parametrize("second_gateway", [0, 1])
def test_second_machine_with_the_same_certificate_cannot_write(start_cluster, start_on_volume,
                                                               second_gateway):
    cluster = start_cluster(tls=True, servers=3, racks=3)
    cluster.create_volume("scans", "4MiB")
    first = start_on_volume(cluster, "scans")
    first.write_block(b"A")
    second = start_on_volume(cluster, "scans", gateway=second_gateway)
    second.assert_write_refused()
    second.assert_block(b"A")
    first.write_block(b"B")

    # Its cache can have the value A, also after a reconnection.
    first.shut_down()
    second.assert_write_refused()
    cluster.kill_processes(f"gateway-{second_gateway}")
    cluster.start_process(f"gateway-{second_gateway}")
    second.assert_write_refused()
    third = start_on_volume(cluster, "scans")
    third.assert_block(b"B")
    third.write_block(b"C")


@pytest.mark.parametrize("second_gateway", [0, 1])
@pytest.mark.parametrize("writer_index", [0, 1])
def test_only_the_first_of_two_idle_machines_to_write_can_write(module_cluster, start_on_volume,
                                                                second_gateway, writer_index):
    name = f"idle-{second_gateway}-{writer_index}"
    module_cluster.create_volume(name, "4MiB")
    machines = [start_on_volume(module_cluster, name, gateway=gateway)
                for gateway in (0, second_gateway)]
    writer, other = machines[writer_index], machines[1 - writer_index]
    writer.write_block(b"A")
    other.assert_write_refused()
    writer.assert_block(b"A")
    writer.write_block(b"B")
    writer.shut_down()
    other.assert_write_refused()


def test_machine_that_lost_its_connection_cannot_overwrite_its_replacement(cluster,
                                                                           start_on_volume):
    cluster.create_volume("scans", "4MiB")
    former = start_on_volume(cluster, "scans")
    former.write_block(b"A")
    cluster.kill_processes("gateway-0")
    replacement = start_on_volume(cluster, "scans", gateway=1)
    replacement.assert_block(b"A")
    replacement.write_block(b"B")
    cluster.start_process("gateway-0")
    former.assert_write_refused()
    replacement.assert_block(b"B")
    replacement.write_block(b"C")


def test_killed_machine_restarts_with_new_or_the_same_options(module_cluster, start_machine):
    module_cluster.create_volume("killed", "4MiB")
    first_options = print_drive_options(module_cluster, "killed")
    for value in b"A", b"B":
        machine = start_machine(*first_options)
        machine.write_block(value)
        machine.kill_process()
    machine = start_machine(*print_drive_options(module_cluster, "killed", gateway=1))
    machine.assert_block(b"B")
    machine.write_block(b"C")
    machine.shut_down()
    start_machine(*first_options).assert_write_refused()


@pytest.mark.parametrize("has_written", [False, True])
def test_tools_do_not_disturb_a_machine(module_cluster, start_on_volume, has_written, tmp_path):
    name = f"tools-{int(has_written)}"
    uri = module_cluster.create_volume(name, "4MiB")
    machine = start_on_volume(module_cluster, name)
    if has_written:
        machine.write_block(b"A")
        assert_write_refused(module_cluster.connect(name))
    run_program("nbdinfo", uri)
    run_program("nbdcopy", module_cluster.get_uri(name, gateway=1), tmp_path / "copy")
    machine.write_block(b"B")
    machine.assert_block(b"B")


def test_write_of_a_tool_ends_an_idle_machine(module_cluster, start_on_volume):
    module_cluster.create_volume("imported", "4MiB")
    machine = start_on_volume(module_cluster, "imported")
    tool = module_cluster.connect("imported")
    write_block(tool, b"A")
    tool.shutdown()
    machine.assert_write_refused()


@pytest.mark.parametrize("role", ["controller", "etcd"])
def test_established_sessions_continue_without_the_map(cluster, start_on_volume, role):
    for name in "boot", "plain":
        cluster.create_volume(name, "4MiB")
    install_counter_guest(cluster, "boot")
    machine, handle = start_on_volume(cluster, "boot"), cluster.connect("plain")
    machine.wait_for_guest_writes()
    write_block(handle, b"A")
    cluster.kill_processes(*cluster.list_process_names(role))
    # This lasts longer than the lifetime of a report and the lease of the leader.
    for _ in range(40):
        machine.wait_for_guest_writes()
    for index in range(16, 64):
        machine.write_block(b"B", index)
        machine.assert_block(b"B", index)
        write_block(handle, b"B", index)
    assert handle.pread(1, 0) == b"A"


def test_reconnection_waits_for_the_map(cluster, start_on_volume):
    uri = cluster.create_volume("boot", "4MiB")
    install_counter_guest(cluster, "boot")
    machine = start_on_volume(cluster, "boot")
    machine.wait_for_guest_writes()
    cluster.kill_processes("gateway-0", *cluster.list_process_names("controller"))
    cluster.start_process("gateway-0")
    # qemu's attempts are refused meanwhile, like this one.
    with pytest.raises(nbd.Error):
        nbd.NBD().connect_uri(uri)
    cluster.start_all()
    machine.wait_for_guest_writes()


@pytest.mark.parametrize("fault", ["restart", "kill", "pause", "none"])
def test_guest_continues_through_the_restart_or_change_of_its_gateway(cluster, start_machine,
                                                                      fault):
    cluster.create_volume("boot", "4MiB")
    install_counter_guest(cluster, "boot")
    with run_tcp_relay(cluster, "127.0.0.1") as relay:
        machine = start_machine(*relay.redirect_options(print_drive_options(cluster, "boot")))
        for gateway in 0, 1, 0:
            machine.wait_for_guest_writes()
            name = f"gateway-{0 if fault == 'restart' else gateway}"
            if fault == "pause":
                cluster.pause_processes(name)
            elif fault != "none":
                cluster.kill_processes(name)
            if fault != "restart":
                relay.switch_gateway(1 - gateway)
                machine.wait_for_guest_writes()
            # A resumed gateway finds the requests of the closed connection.
            if fault == "pause":
                cluster.resume_processes(name)
            elif fault != "none":
                cluster.start_process(name)
        machine.wait_for_guest_writes()


def test_idle_machine_reconnects_repeatedly_after_an_unclean_takeover(cluster, start_on_volume):
    cluster.create_volume("scans", "4MiB")
    crashed = start_on_volume(cluster, "scans", gateway=1)
    crashed.write_block(b"A")
    cluster.kill_processes("gateway-1")
    crashed.kill_process()
    cluster.kill_processes(cluster.get_disk(cluster.locate_block("scans", 0)["disks"][0])["server"])
    machine = start_on_volume(cluster, "scans")
    for _ in range(3):
        machine.assert_block(b"A")
        cluster.kill_processes("gateway-0")
        cluster.start_process("gateway-0")
    machine.write_block(b"B")


@pytest.mark.parametrize("flags", [[], ["--read-only"]])
def test_libvirt_disk_names_a_usable_export(module_cluster, flags):
    name = f"libvirt-{len(flags)}"
    module_cluster.create_volume(name, "1MiB")
    disk = ElementTree.fromstring(
        module_cluster.run("volume", "uri", name, "--program=libvirt", *flags).stdout)
    host = disk.find("source/host").attrib
    handle = nbd.NBD()
    handle.set_export_name(disk.find("source").get("name"))
    handle.connect_tcp(host["name"], host["port"])
    assert handle.is_read_only() == (disk.find("readonly") is not None) == bool(flags)
    # Only an export with a session's token is safe to reconnect to, and it has no multi-conn.
    assert flags or not handle.can_multi_conn()
