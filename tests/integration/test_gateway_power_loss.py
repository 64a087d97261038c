"""qemu sends nothing while it awaits a reply, and its keepalive starts only after two hours."""

import ctypes
import fcntl
import os
import socket
import struct
import subprocess
import termios
from pathlib import Path

from data_directories import get_data_directory
from harness.polling import DEFAULT_TIMEOUT, wait_until
from rpc_connection import split_address

PIDFD_GETFD = 438
SO_ATTACH_FILTER, SO_DETACH_FILTER = 26, 27
BPF_RETURN = 0x06
TCP_ESTABLISHED = 1


def has_unread_input(local_port):
    rows = (line.split() for line in Path("/proc/net/tcp").read_text().splitlines()[1:])
    return any(row[1].endswith(f":{local_port:04X}") and int(row[3], 16) == TCP_ESTABLISHED
               and int(row[4].split(":")[1], 16) > 0 for row in rows)


def has_unacknowledged_output(connection):
    return any(fcntl.ioctl(connection, termios.TIOCOUTQ, bytes(4)))


def duplicate_connection(pid):
    """Returns the only socket of a process."""
    (number,) = (int(path.name) for path in Path(f"/proc/{pid}/fd").iterdir()
                 if os.readlink(path).startswith("socket:"))
    with open(os.pidfd_open(pid), "rb") as process:
        descriptor = ctypes.CDLL(None).syscall(PIDFD_GETFD, process.fileno(), number, 0)
    return socket.socket(fileno=descriptor)


def drop_all_input(connection):
    program = ctypes.create_string_buffer(struct.pack("HBBI", BPF_RETURN, 0, 0, 0))
    connection.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER,
                          struct.pack("HP", 1, ctypes.addressof(program)))


def test_read_continues_after_power_loss_of_the_gateway(cluster):
    cluster.create_volume("scans", "1MiB")
    _, port = split_address(cluster.get_process("gateway-0")["address"])
    directory = get_data_directory(cluster, "gateway-0")
    arguments = cluster.run_json("volume", "uri", "scans", "--program", "qemu")["arguments"]
    with subprocess.Popen(["qemu-io", *arguments], stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                          stderr=subprocess.STDOUT, text=True) as qemu:
        try:
            wait_until(lambda: any(path.read_text() for path in directory.glob("connections-*")),
                       "the record of qemu's connection")
            with duplicate_connection(qemu.pid) as connection:
                cluster.pause_processes("gateway-0")
                print("read 0 512", file=qemu.stdin, flush=True)
                wait_until(
                    lambda: has_unread_input(port) and not has_unacknowledged_output(connection),
                    "TCP's acknowledgement of the request")
                # The unread request makes the kernel send one reset, and forget the connection.
                drop_all_input(connection)
                cluster.kill_processes("gateway-0")
                connection.setsockopt(socket.SOL_SOCKET, SO_DETACH_FILTER, 0)
                state = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 1)[0]
                assert state == TCP_ESTABLISHED
            cluster.start_process("gateway-0")
            assert "read 512/512 bytes" in qemu.communicate("quit\n", DEFAULT_TIMEOUT)[0]
        finally:
            qemu.kill()
