"""`volume attach` and `volume detach` with reused names, ended processes and other owners."""

import time

import pytest

from guest import boot_guest
from harness.polling import wait_until
from harness.programs import run_program
from test_attachment import get_serving_pid
from test_ownership import HOST_A, connect_from, connect_uri, write_block

LINK = "/run/evacstore/volumes/scans"
READ = f"dd if={LINK} of=/dev/null count=1 iflag=direct status=none"
WRITE = f"dd if=/dev/zero of={LINK} bs=64K count=1 oflag=direct conv=nocreat status=none"
CLUSTER_OPTIONS = {"tls": True, "servers": 3, "racks": 3, "gateways": 1}


@pytest.fixture
def host(start_cluster, tmp_path, request):
    """A cluster, and a guest to which its volume `scans` is attached."""
    cluster = start_cluster(**CLUSTER_OPTIONS)
    cluster.create_volume("scans", "16MiB")
    with boot_guest(tmp_path / "guest", kernel=getattr(request, "param", "")) as guest:
        guest.run(f"export EVAC_CLUSTER={cluster.directory}; evac volume attach scans")
        yield cluster, guest


def get_owner(cluster):
    return cluster.run_json("volume", "show", "scans")["owner"]


def write_and_release(cluster, handle):
    write_block(handle, b"P")
    handle.shutdown()
    wait_until(lambda: get_owner(cluster) is None, "the release")


def kill_process(guest, pid):
    guest.run(f"kill -KILL {pid}; while [ -e /proc/{pid}/fd/1 ]; do sleep 0.1; done")


def kill_supervisor(guest):
    pid = get_serving_pid(guest, "scans")
    kill_process(guest, guest.run(f"sed -n 's/PPid://p' /proc/{pid}/status"))


def kill_both_processes(guest):
    kill_supervisor(guest)
    kill_process(guest, get_serving_pid(guest, "scans"))


def start_read(guest):
    guest.run(f": >/run/status; (({READ} 2>/dev/null; echo $? >/run/status) &)")


def wait_for_read_status(guest):
    wait_until(lambda: guest.run("cat /run/status"), "the end of the read", 120)
    return int(guest.run("cat /run/status"))


def test_shared_volume_is_attached_only_read_only(host):
    cluster, guest = host
    cluster.create_volume("common", "16MiB", shared=True)
    assert "--read-only" in guest.run("evac volume attach common", expected_status=1)
    guest.run("evac volume attach common --read-only")


def test_read_only_device_attached_without_stdin_keeps_its_lock_and_mode(host):
    _, guest = host
    guest.run("evac volume detach scans && evac volume attach scans --read-only <&-")
    pid = guest.run(f"sed -n 's/PPid://p' /proc/{get_serving_pid(guest, 'scans')}/status")
    assert "scans.lock" in guest.run(f"ls -l /proc/{int(pid)}/fd")
    assert "already attached read-only" in guest.run("evac volume attach scans", expected_status=1)
    assert guest.run("blockdev --getro $(evac volume attach scans --restart)") == "1"


def test_device_is_bound_to_one_volume(host, start_cluster):
    cluster, guest = host
    other_cluster = start_cluster(**CLUSTER_OPTIONS)
    other_cluster.create_volume("scans", "16MiB")
    assert "another volume is attached" in guest.run(
        f"evac volume attach scans --cluster {other_cluster.directory}", expected_status=1)

    cluster.run("volume", "rename", "scans", "archive")
    guest.run("evac volume attach scans --restart", expected_status=1)
    cluster.create_volume("scans", "16MiB")
    assert "another volume is attached" in guest.run("evac volume attach scans", expected_status=1)
    kill_process(guest, get_serving_pid(guest, "scans"))
    start_read(guest)
    assert wait_for_read_status(guest) == 1
    guest.run(f"evac volume attach scans && {WRITE}")


def test_restart_does_not_let_an_outdated_cache_write(host):
    cluster, guest = host
    cluster.run("certificates", "issue", "client", "primary", "--volume", "scans")
    credentials = cluster.directory / "certificates/primary"
    write_and_release(cluster, connect_uri(cluster, "scans", "--cluster", credentials))
    guest.run(f"evac volume attach scans --restart && {READ}")
    guest.run(WRITE, expected_status=1)
    guest.run("evac volume detach scans && evac volume attach scans")
    for _ in range(2):
        guest.run(f"evac volume attach scans --restart && {WRITE}")


def test_printed_qemu_options_do_not_write_after_another_owner(cluster):
    def print_arguments():
        return cluster.run_json("volume", "uri", "scans", "--program", "qemu")["arguments"]

    cluster.create_volume("scans", "16MiB")
    arguments = print_arguments()
    for _ in range(2):
        run_program("qemu-io", "-c", "write 0 512", *arguments)
    wait_until(lambda: get_owner(cluster) is None, "the release")
    write_and_release(cluster, connect_from(cluster, HOST_A, "scans"))
    refusal = run_program("qemu-io", "-c", "write 0 512", *arguments, expected_status=1)
    assert "not permitted" in refusal.stdout
    run_program("qemu-io", "-c", "write 0 512", *print_arguments())


def test_detach_refuses_an_open_device(host):
    cluster, guest = host
    guest.run(f"exec 7<>{LINK} && printf 1111 >&7")
    assert "in use" in guest.run("evac volume detach scans 7>&-", expected_status=1)
    guest.run("printf 2222 >&7 && exec 7>&- && evac volume detach scans")
    assert cluster.connect("scans").pread(8, 0) == b"11112222"


def test_interrupted_detach_keeps_the_device(host):
    _, guest = host
    for signal_name in ("TERM", "KILL"):
        guest.run(f"exec 7<>{LINK}")
        # The command first sleeps while it waits for the last close.
        guest.run("evac volume detach scans 7>&- & "
                  "while [ -e /proc/$!/exe ] && ! grep -q nanosleep /proc/$!/stack; do :; done; "
                  f"kill -{signal_name} $!; ! wait $!")
        guest.run("while grep -qas 'volume.detac[h]' /proc/[0-9]*/cmdline; do sleep 0.1; done")
        guest.run(f"exec 7>&- && {WRITE}")
    guest.run("evac volume detach scans")


def test_own_and_the_fence_file_follow_the_ownership(host):
    cluster, guest = host

    def wait_for_fence_file():
        guest.run("until [ -e /run/evacstore/scans.fenced ]; do sleep 0.1; done")

    def attach_as_owner():
        guest.run("evac volume detach scans --force; evac volume attach scans --own && "
                  "until [ -e /run/evacstore/scans.confirmed ]; do sleep 0.1; done && "
                  "[ ! -e /run/evacstore/scans.fenced ]")

    assert "does not own" in guest.run("evac volume attach scans --own", expected_status=1)
    guest.run(f"{WRITE} && evac volume attach scans --own")
    owner = get_owner(cluster)
    cluster.run("volume", "fence", "scans")
    guest.run("evac volume detach scans --force && evac volume attach scans")
    wait_for_fence_file()
    cluster.run("volume", "unfence", "scans", owner)
    attach_as_owner()
    cluster.run("volume", "delete", "scans", "--force")
    wait_for_fence_file()

    cluster.create_volume("scans", "16MiB")
    cluster.run("certificates", "issue", "client", "target", "--volume", "scans")
    guest.run(f"export EVAC_CLUSTER={cluster.directory}/certificates/target")
    attach_as_owner()
    cluster.run("certificates", "revoke", "target")
    wait_for_fence_file()


def test_commands_after_the_end_of_the_processes(host):
    cluster, guest = host
    kill_both_processes(guest)
    assert "no process serves" in guest.run("evac volume detach scans", expected_status=1)
    guest.run(f"evac volume detach scans --force && [ ! -L {LINK} ] && evac volume attach scans")

    kill_supervisor(guest)
    guest.run("evac volume attach scans")
    kill_process(guest, get_serving_pid(guest, "scans"))
    start_read(guest)
    assert wait_for_read_status(guest) == 0

    kill_both_processes(guest)
    guest.run("evac volume attach scans --read-only", expected_status=1)
    guest.run(f"evac volume attach scans && {WRITE}")

    kill_both_processes(guest)
    assert "still be the owner" in guest.run("evac volume detach scans --force", expected_status=1)
    assert get_owner(cluster) is not None


def test_detach_without_controllers_fails_and_releases_later(host):
    cluster, guest = host
    guest.run(WRITE)
    cluster.kill_processes(*cluster.list_process_names("controller"))
    assert "still be the owner" in guest.run("evac volume detach scans", expected_status=1)
    cluster.start_all()
    wait_until(lambda: get_owner(cluster) is None, "the release")


@pytest.mark.parametrize("host", ["6.12"], indirect=True)
@pytest.mark.parametrize(("signal_name", "is_killed_later"),
                         [("CONT", False), ("KILL", False), ("CONT", True)])
def test_growth_with_an_outstanding_request(host, signal_name, is_killed_later):
    cluster, guest = host
    pid = get_serving_pid(guest, "scans")
    guest.run(f"kill -STOP {pid}")
    start_read(guest)
    guest.run("until grep -q 1 /sys/block/nbd0/inflight; do sleep 0.1; done")
    cluster.run("volume", "grow", "scans", "--size", "32MiB")
    servers = cluster.list_process_names("storage")
    cluster.pause_processes(*servers)
    guest.run(f"kill -{signal_name} {pid}")
    # Lets the process learn the size before it can answer.
    time.sleep(5)
    if is_killed_later:
        guest.run(f"kill -KILL {pid}")
    cluster.resume_processes(*servers)
    assert wait_for_read_status(guest) == 0
    wait_until(lambda: int(guest.run(f"blockdev --getsize64 {LINK}")) == 32 << 20, "the new size")


@pytest.mark.xfail(raises=TimeoutError, strict=False,
                   reason="the kernel's resize holds the lock that the reconnection needs")
@pytest.mark.parametrize("host", ["6.12"], indirect=True)
def test_kill_during_a_resize_that_waits_for_a_later_request(host):
    cluster, guest = host
    pid = get_serving_pid(guest, "scans")
    servers, controllers = map(cluster.list_process_names, ("storage", "controller"))
    # The first open scans the partitions, and blocks other opens until its read completes.
    guest.run(f"{READ}; kill -STOP {pid}")
    start_read(guest)
    guest.run("until grep -q 1 /sys/block/nbd0/inflight; do sleep 0.1; done")
    cluster.run("volume", "grow", "scans", "--size", "32MiB")
    cluster.pause_processes(*servers)
    guest.run(f"kill -CONT {pid}; sleep 5")
    # The resize waits for the read, and then starts although the first write needs a controller.
    cluster.pause_processes(*controllers)
    guest.run(f"(({WRITE} 2>/dev/null; touch /run/written) &)")
    guest.run("timeout 20 sh -c 'until grep -q \"1$\" /sys/block/nbd0/inflight; do sleep 0.1; done'"
              "; sleep 1")
    cluster.resume_processes(*servers)
    guest.run(f"sleep 3; kill -KILL {pid}")
    cluster.resume_processes(*controllers)
    wait_command = "timeout 15 sh -c 'until [ -e /run/written ]; do sleep 0.1; done'"
    if guest.run(f"{wait_command}; echo $?") != "0":
        raise TimeoutError("the write has not completed within timeout=15s")
