"""Live migrations of qemu. A relay or a certificate makes the destination another host."""

import pytest

from harness.polling import wait_until
from tcp_relay import run_tcp_relay
from test_ownership import HOST_B, write_block
from virtual_machine import (COUNTER_OFFSET, get_export_name, install_counter_guest,
                             print_drive_options)

INCOMING = ("-incoming", "defer")


def print_successor_options(cluster, volume, source_options, /, **flags):
    return print_drive_options(cluster, volume, successor_of=get_export_name(source_options),
                               **flags)


def boot_counter_guest(cluster, start_machine, volume, /, **flags):
    """Creates `volume`, and returns its writing machine and that machine's options."""
    cluster.create_volume(volume, "4MiB")
    install_counter_guest(cluster, volume)
    options = print_drive_options(cluster, volume, **flags)
    machine = start_machine(*options)
    machine.wait_for_guest_writes()
    return machine, options


def get_owner(cluster, volume):
    return cluster.run_json("volume", "show", volume)["owner"]


@pytest.mark.parametrize("gateway", [0, 1])
def test_guest_migrates_repeatedly_on_one_host(module_cluster, start_machine, gateway):
    cluster, name = module_cluster, f"local-{gateway}"
    source, options = boot_counter_guest(cluster, start_machine, name)
    write_count = 0
    for destination_gateway in gateway, 0, gateway:
        options = print_successor_options(cluster, name, options, gateway=destination_gateway)
        destination = start_machine(*options, *INCOMING)
        source.wait_for_guest_writes()
        source.migrate_to(destination)
        destination.wait_for_guest_writes()
        source.shut_down()
        write_count += source.read_guest_results().count(".")
        destination.wait_for_guest_writes()
        source = destination
    assert get_owner(cluster, name) == "127.0.0.1"
    source.shut_down()
    write_count += source.read_guest_results().count(".")
    wait_until(lambda: get_owner(cluster, name) is None, "the release")
    counter = int.from_bytes(cluster.connect(name).pread(4, COUNTER_OFFSET), "little")
    # The last write can have ended without its character.
    assert counter - write_count in (0, 1)


def test_guest_migrates_to_another_address_and_back(module_cluster, start_machine):
    cluster = module_cluster
    source, options = boot_counter_guest(cluster, start_machine, "remote")
    with run_tcp_relay(cluster, HOST_B) as relay:
        options = print_successor_options(cluster, "remote", options)
        destination = start_machine(*relay.redirect_options(options), *INCOMING)
        source.migrate_to(destination)
        destination.wait_for_guest_writes()
        source.shut_down()
        assert get_owner(cluster, "remote") == HOST_B
        relay.switch_gateway(1)
        destination.wait_for_guest_writes()

        returned = start_machine(*print_successor_options(cluster, "remote", options), *INCOMING)
        destination.migrate_to(returned)
        returned.wait_for_guest_writes()
    shown = cluster.run_json("volume", "show", "remote")
    assert (shown["owner"], shown["fenced_owners"]) == ("127.0.0.1", [])


def test_guest_migrates_to_another_certificate(start_cluster, start_machine):
    cluster = start_cluster(tls=True, servers=3, racks=3)
    for name in "first", "second":
        cluster.run("certificates", "issue", "client", name, "--volume", "boot")
    first, second = (cluster.directory / "certificates" / name for name in ("first", "second"))
    source, options = boot_counter_guest(cluster, start_machine, "boot", cluster=first)
    options = print_successor_options(cluster, "boot", options, cluster=second, gateway=1)
    destination = start_machine(*options, *INCOMING)
    source.migrate_to(destination)
    destination.wait_for_guest_writes()
    assert get_owner(cluster, "boot") == "second@127.0.0.1"


@pytest.mark.parametrize("host", ["127.0.0.1", HOST_B])
@pytest.mark.parametrize("stage", ["opened", "pre-switchover", "completed"])
def test_cancelled_migration_leaves_the_source_untouched(module_cluster, start_machine, host,
                                                         stage):
    cluster, name = module_cluster, f"cancelled-{stage}-{host[-1]}"
    source, options = boot_counter_guest(cluster, start_machine, name)
    with run_tcp_relay(cluster, host) as relay:
        def start_destination(*arguments):
            return start_machine(
                *relay.redirect_options(print_successor_options(cluster, name, options)),
                *INCOMING, *arguments)

        def set_switchover_pause(state):
            source.call_monitor("migrate-set-capabilities", capabilities=[
                {"capability": "pause-before-switchover", "state": state}])

        cancelled = start_destination("-S")
        if stage == "pre-switchover":
            set_switchover_pause(True)
            source.start_migration(cancelled)
            source.wait_for_migration_status(stage)
            source.call_monitor("migrate_cancel")
            source.wait_for_migration_status("cancelled")
            set_switchover_pause(False)
        elif stage == "completed":
            source.migrate_to(cancelled)
            cancelled.assert_block(b"\0", 2)
        cancelled.kill_process()
        source.call_monitor("cont")
        source.wait_for_guest_writes()
        assert get_owner(cluster, name) == "127.0.0.1"

        destination = start_destination()
        source.migrate_to(destination)
        destination.wait_for_guest_writes()


@pytest.mark.parametrize("has_written", [False, True])
def test_idle_guest_migrates_twice_before_it_writes(module_cluster, start_machine, has_written):
    cluster, name = module_cluster, f"idle-{int(has_written)}"
    cluster.create_volume(name, "4MiB")
    options = print_drive_options(cluster, name)
    source = start_machine(*options)
    if has_written:
        source.write_block(b"A")
    with run_tcp_relay(cluster, HOST_B) as relay:
        for _ in range(2):
            options = print_successor_options(cluster, name, options)
            destination = start_machine(*relay.redirect_options(options), *INCOMING)
            source.migrate_to(destination)
            source.shut_down()
            source = destination
        source.assert_block(b"A" if has_written else b"\0")
        source.write_block(b"B")
        assert get_owner(cluster, name) == HOST_B


def test_destination_reconnects_before_its_first_write(cluster, start_machine):
    source, options = boot_counter_guest(cluster, start_machine, "boot")
    destination = start_machine(*print_successor_options(cluster, "boot", options, gateway=1),
                                *INCOMING)
    for name in "gateway-1", "gateway-0":
        cluster.kill_processes(name)
        cluster.start_process(name)
        source.wait_for_guest_writes()
    source.migrate_to(destination)
    destination.wait_for_guest_writes()


def test_migration_after_a_failed_write_needs_a_barrier(cluster, start_machine):
    cluster.create_volume("scans", "4MiB")
    cluster.kill_processes("gateway-0")
    configuration = cluster.path / "gateway-0" / "config.toml"
    configuration.write_text('io_timeout = "2s"\n' + configuration.read_text())
    cluster.start_process("gateway-0")
    options = print_drive_options(cluster, "scans")
    source = start_machine(*options)
    source.write_block(b"A", 1)
    destinations = [
        start_machine(*print_successor_options(cluster, "scans", options, gateway=1), *INCOMING)
        for _ in range(2)]
    controllers, servers = map(cluster.list_process_names, ("controller", "storage"))
    cluster.pause_processes(*controllers, *servers)
    assert "Input/output error" in source.try_write_block(b"B")
    cluster.resume_processes(*servers)
    source.start_migration(destinations[0])
    source.wait_for_migration_status("failed")
    cluster.resume_processes(*controllers)
    cluster.run("status", "--wait")
    wait_until(lambda: "error" not in source.try_flush(), "a flush")
    source.migrate_to(destinations[1])
    destinations[1].assert_block(b"A", 1)
    destinations[1].write_block(b"C")


def test_source_that_resumes_cannot_overwrite_the_destination(module_cluster, start_machine):
    source, options = boot_counter_guest(module_cluster, start_machine, "resumed")
    destination = start_machine(*print_successor_options(module_cluster, "resumed", options),
                                *INCOMING)
    unused = start_machine(*print_successor_options(module_cluster, "resumed", options), "-S")
    source.migrate_to(destination)
    destination.wait_for_guest_writes()
    source.call_monitor("cont")
    for machine in source, unused:
        machine.assert_write_refused(1)
    destination.wait_for_guest_writes()


def test_successor_needs_a_source_that_can_write(module_cluster):
    cluster = module_cluster
    for name in "source", "other":
        cluster.create_volume(name, "4MiB")
    export_name = get_export_name(print_drive_options(cluster, "source"))

    def get_error(status, volume, source, program="qemu-system"):
        return cluster.run("volume", "uri", volume, "--program", program, "--successor-of", source,
                           expected_status=status).stderr

    assert "needs --program qemu-system" in get_error(1, "source", export_name, "libnbd")
    assert "not a writable export name" in get_error(2, "source", "source")
    assert "no export of volume 'other'" in get_error(1, "other", export_name)
    assert get_error(0, "source", f'"{export_name}"') == ""
    write_block(cluster.connect("source"), b"A")
    assert "can no longer write" in get_error(1, "source", export_name)
