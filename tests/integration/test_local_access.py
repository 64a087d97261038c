"""A cluster without --tls is closed to other local users, and real disks to fault injection."""

import contextlib
import os
import pwd
import shutil
import socket
import subprocess
import tempfile
from pathlib import Path

import pytest

from harness.polling import wait_until
from harness.programs import EVAC_BINARY, run_program
from http_interface import HttpInterface
from rpc_connection import split_address

requires_root = pytest.mark.skipif(os.geteuid() != 0, reason="only root can act as another user")

# Prints whether the server at the given host and port answers an HTTP request or greets.
PROBE_PROGRAM = """
import socket, sys
with socket.create_connection((sys.argv[1], int(sys.argv[2])), 30) as connection:
    try:
        connection.sendall(b"GET /version HTTP/1.0\\r\\n\\r\\n")
        answer = connection.recv(4096)
    except ConnectionError:
        answer = b""
print(answer.startswith((b"EVAC", b"NBDMAGIC")) or answer[9:12] in (b"200", b"403", b"503"))
"""


def get_user_prefix(user):
    """Returns the arguments that run a following command as `user`."""
    group_id = pwd.getpwnam(user).pw_gid
    return ["setpriv", f"--reuid={user}", f"--regid={group_id}", "--clear-groups"]


def is_served(user, host, port):
    command = [*get_user_prefix(user), "/usr/bin/python3", "-I", "-c", PROBE_PROGRAM, host, port]
    return run_program(*command, working_directory=Path("/")).stdout == "True\n"


def is_listening(host, port):
    with contextlib.suppress(OSError), socket.create_connection((host, port)):
        return True
    return False


@requires_root
def test_other_user_gets_no_answer_from_any_process(module_cluster):
    for process in module_cluster.list_processes():
        host, port = split_address(process["address"])
        assert not is_served("nobody", host, port), process["name"]
        if process["role"] == "etcd":
            assert not is_served("nobody", host, port + 1), process["name"]
        else:
            assert is_served("root", host, port), process["name"]
    interface = HttpInterface(module_cluster)
    assert not is_served("nobody", interface.host, interface.port)
    assert is_served("root", interface.host, interface.port)
    uri = module_cluster.create_volume("private", "1MiB")
    run_program("nbdinfo", uri)
    run_program(*get_user_prefix("nobody"), "nbdinfo", uri, expected_status=1)
    assert "is another user" in module_cluster.read_logs()["gateway-0/process.log"]


@requires_root
def test_listener_of_other_user_receives_nothing_on_port_of_stopped_server(module_cluster):
    address = split_address(module_cluster.get_process("controller-0")["address"])
    module_cluster.kill_processes("controller-0")
    os.seteuid(pwd.getpwnam("nobody").pw_uid)
    try:
        listener = socket.create_server(address)
    finally:
        os.seteuid(0)
    with listener:
        listener.settimeout(30)
        for _ in range(20):
            with listener.accept()[0] as connection:
                connection.settimeout(30)
                assert connection.recv(4096) == b""
    module_cluster.start_process("controller-0")


def test_files_are_closed_to_other_users(module_cluster):
    paths = [module_cluster.directory, *module_cluster.directory.rglob("*")]
    assert any(path.suffix == ".img" for path in paths)
    private_paths = [path for path in paths if not path.name.endswith((".crt", "-cert.pem"))]
    assert [path for path in private_paths if path.stat().st_mode & 0o077] == []


@requires_root
@pytest.mark.parametrize("host", ["127.0.0.1", "::1"])
@pytest.mark.parametrize("is_trusted", [False, True])
def test_listener_of_ordinary_user_admits_that_user_and_root(base_port, host, is_trusted):
    try:
        socket.create_server((host, base_port), family=socket.getaddrinfo(host, 0)[0][0]).close()
    except OSError:
        pytest.skip(f"this machine has no address {host}")
    # pytest's own temporary directories are closed to other users.
    with tempfile.TemporaryDirectory(dir="/tmp") as name:
        directory = Path(name)
        shutil.chown(directory, "nobody")
        shutil.copy(EVAC_BINARY, directory / "evac")
        address = f"[{host}]" if ":" in host else host
        (directory / "gateway.toml").write_text(
            f'role = "gateway"\nname = "g"\nlisten = "{address}:{base_port}"\nthreads = 1\n'
            f'controllers = ["127.0.0.1:{base_port + 1}"]\n'
            f"trusted_network = {str(is_trusted).lower()}\n"
        )
        for path in directory.iterdir():
            shutil.chown(path, "nobody")
        command = [*get_user_prefix("nobody"), "./evac", "run", "gateway.toml"]
        with subprocess.Popen(command, cwd=directory) as gateway:
            try:
                wait_until(lambda: is_listening(host, base_port), "the gateway listens")
                assert is_served("nobody", host, base_port)
                assert is_served("root", host, base_port)
                assert is_served("daemon", host, base_port) == is_trusted
            finally:
                gateway.kill()


def test_real_disk_refuses_fault_injection(module_cluster):
    server = module_cluster.get_process("storage-0")
    module_cluster.kill_processes("storage-0")
    path = Path(server["config_path"])
    path.write_text(path.read_text().replace('simulated_disk_model = "none"\n', ""))
    module_cluster.start_all()
    disk_id = module_cluster.list_disk_ids("storage-0")[0]
    for command in ["fail", "degrade", "errors --corrupt-rate 1", "slow --latency 1s"]:
        result = module_cluster.run("sim", *command.split(), disk_id, expected_status=1)
        assert "real disk" in result.stderr
    module_cluster.wait_for_disk_state(disk_id, "active")
