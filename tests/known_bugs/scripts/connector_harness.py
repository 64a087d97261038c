"""Clients of a local cluster: libnbd with a source address, qemu-io, guests and libevac."""

import contextlib
import ctypes
import queue
import re
import socket
import subprocess
import sys
import threading
import time
from pathlib import Path

import nbd

import library_harness
import local_cluster
from fault_cluster import BLOCK_SIZE, EVAC_BINARY

HOST_A, HOST_B, HOST_C = "127.0.0.1", "127.0.0.2", "127.0.0.3"


def get_option(name, default):
    """Returns VALUE of the argument `--name=VALUE`."""
    values = [text.split("=", 1)[1] for text in sys.argv if text.startswith(f"--{name}=")]
    return values[-1] if values else default


def run_nft(script):
    subprocess.run(["nft", "-f", "-"], input=script + "\n", text=True, check=True)


def mark_connections(group_id):
    """Marks the connections of processes with `group_id`, for rules in the chain `cuts`."""
    run_nft("table inet faults { chain marks { type filter hook output priority 0; "
            f"meta skgid {group_id} ct mark set {group_id}; }}; "
            "chain cuts { type filter hook input priority 0; }; }")


def make_block(value):
    return bytes([value]) * BLOCK_SIZE


class ConnectorCluster(local_cluster.Cluster):
    def create_volume(self, name, size="16MiB", *arguments):
        self.run("volume", "create", name, "--size", size, *arguments)

    def print_qemu_image(self, volume, gateway=0, *arguments):
        """Returns the `json:` argument of `volume uri --program qemu` without TLS."""
        return self.get_uri(volume, gateway, "--program", "qemu", *arguments)

    def print_export_name(self, volume, *arguments):
        """Returns an export name with a new token."""
        element = self.get_uri(volume, 0, "--program", "libvirt", *arguments)
        return re.search(r"protocol='nbd' name='([^']+)'", element)[1]

    def restart_process(self, name):
        self.kill_processes(name)
        self.run("cluster", "start", name)

    def get_gateway_address(self, gateway):
        rows = {row["name"]: row for row in self.run_json("cluster", "ps")}
        host, _, port = rows[f"gateway-{gateway}"]["address"].rpartition(":")
        return host, int(port)

    def connect(self, export_name, gateway=0, host=HOST_A, address=None):
        """Returns a libnbd handle. Without TLS, `host` is the name of the owner."""
        handle = nbd.NBD()
        handle.add_meta_context("base:allocation")
        handle.set_export_name(export_name)
        connection = socket.create_connection(address or self.get_gateway_address(gateway),
                                              source_address=(host, 0))
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        handle.connect_socket(connection.detach())
        return handle

    def write_bytes(self, volume, data, offset=0, **connect_options):
        handle = self.connect(volume, **connect_options)
        handle.pwrite(data, offset)
        handle.shutdown()

    def read_bytes(self, volume, length, offset=0, **connect_options):
        handle = self.connect(volume + ":read-only", **connect_options)
        data = bytes(handle.pread(length, offset))
        handle.shutdown()
        return data


def start_connector_cluster(servers=4, disk_size="128MiB", **options):
    return local_cluster.start_cluster(
        ConnectorCluster, servers=servers, disk_size=disk_size,
        **{"extent_size": None, "gateways": None} | options)


class LineProcess:
    """A child process whose output is read with a timeout."""

    def __init__(self, command, **options):
        self.process = subprocess.Popen(
            command, text=True, errors="replace", stdin=subprocess.PIPE, stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT, **options)
        self._lines = queue.Queue()
        threading.Thread(target=self._forward_lines, daemon=True).start()

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.process.kill()
        self.process.wait()

    def _forward_lines(self):
        for line in self.process.stdout:
            self._lines.put(line)

    def send_line(self, line):
        self.process.stdin.write(line + "\n")
        self.process.stdin.flush()

    def read_until(self, markers, timeout):
        """Returns the lines up to and including the first that contains one of `markers`."""
        lines = []
        deadline = time.monotonic() + timeout
        while not lines or not any(marker in lines[-1] for marker in markers):
            try:
                lines.append(self._lines.get(timeout=max(deadline - time.monotonic(), 0)))
            except queue.Empty:
                raise TimeoutError(f"no {markers=} within {timeout=}: {''.join(lines)}") from None
        return lines


class QemuIo(LineProcess):
    """An interactive qemu-io, which has the NBD client of qemu-system."""

    def __init__(self, image, *options, is_read_awaited=True, prefix=()):
        super().__init__([*prefix, "stdbuf", "-oL", "qemu-io", *options, image])
        if is_read_awaited and (error := self.run_request("read 0 512")):
            raise RuntimeError(f"qemu-io cannot read {image=}: {error}")

    def run_request(self, command, timeout=60):
        """Returns an empty string, or the error message of a read or write."""
        self.send_line(command)
        lines = self.read_until([" ops; ", "write failed", "read failed"], timeout)
        failures = [line for line in lines if "failed" in line]
        return failures[-1].replace("qemu-io> ", "").strip() if failures else ""


class Guest(LineProcess):
    def try_run(self, command, timeout=90):
        """Returns the exit status and the output of a shell command."""
        self.send_line(f"{{ echo output_'start'; {command}\n}} </dev/null; echo exit_'status'=$?")
        self.read_until(["output_start"], timeout)
        output, _, status = "".join(self.read_until(["exit_status="], timeout)).rpartition(
            "exit_status=")
        return int(status), output.strip()

    def run(self, command, timeout=90):
        status, output = self.try_run(command, timeout)
        if status != 0:
            raise RuntimeError(f"{command=} exited with {status=}: {output}")
        return output


@contextlib.contextmanager
def boot_guest(client_configuration, qemu_arguments=()):
    """The cluster needs `--tls`, because a plaintext cluster serves only processes of its host."""
    with local_cluster.create_temporary_directory() as directory, Guest(
            [Path("tools/boot_guest.sh").absolute(), directory, *qemu_arguments]) as guest:
        guest.read_until(["guest is ready"], 120)
        guest.run(f"cp {EVAC_BINARY} /usr/bin/evac && export EVAC_CLUSTER={client_configuration}")
        yield guest


COMPLETION_TYPE = ctypes.CFUNCTYPE(None, ctypes.c_void_p, ctypes.c_int, ctypes.c_char_p)


def load_library():
    """Returns libevac with the argument types of its C interface."""
    library = library_harness.load_library()
    pointer, size = ctypes.c_void_p, ctypes.c_uint64
    library.evac_open_client.argtypes = [ctypes.c_char_p, ctypes.c_uint32, ctypes.c_uint32, pointer]
    library.evac_open_volume.argtypes = [pointer, ctypes.c_char_p, pointer]
    library.evac_close_volume.argtypes = library.evac_close_client.argtypes = [pointer]
    library.evac_poll.argtypes = [pointer, size, pointer]
    library.evac_write_zeroes.argtypes = [pointer, size, size]
    library.evac_read.argtypes = library.evac_write.argtypes = [pointer, size, pointer, size]
    library.evac_submit_read.argtypes = library.evac_submit_write.argtypes = [
        pointer, size, pointer, size, COMPLETION_TYPE, pointer]
    return library


def open_library_volume(library, cluster_path, name, is_polled=False, io_timeout_ms=0):
    """Returns the pointers of a new client and of its volume."""
    client, volume = ctypes.c_void_p(), ctypes.c_void_p()
    if (library.evac_open_client(str(cluster_path).encode(), int(is_polled), io_timeout_ms,
                                 ctypes.byref(client)) or
            library.evac_open_volume(client, name.encode(), ctypes.byref(volume))):
        raise RuntimeError(f"cannot open {name=}: {library.evac_get_error_message()}")
    return client, volume
