"""A process whose stderr is a pipe that nobody reads."""

import contextlib
import fcntl
import os
import subprocess

from harness.polling import DEFAULT_TIMEOUT
from test_ownership import HOST_A, connect_from, connect_raw, write_block


def test_gateway_serves_while_its_log_reader_stalls(cluster):
    cluster.create_volume("scans", "1MiB")
    cluster.kill_processes("gateway-0")
    with contextlib.ExitStack() as cleanups:
        reader, writer = (cleanups.enter_context(open(descriptor, mode, buffering=0))
                          for descriptor, mode in zip(os.pipe(), ("rb", "wb")))
        gateway = cleanups.enter_context(subprocess.Popen(
            [cluster.binary, "run", cluster.path / "gateway-0" / "config.toml"], stderr=writer))
        cleanups.callback(gateway.kill)
        while b"gateway listening" not in reader.readline():
            pass
        writer.write(b"\n" * fcntl.fcntl(writer, fcntl.F_GETPIPE_SZ))

        # The gateway logs the wrong magic number before it closes the connection.
        with connect_raw(cluster, "scans") as connection:
            connection.settimeout(DEFAULT_TIMEOUT)
            connection.sendall(bytes(28))
            assert connection.recv(1) == b""
        write_block(connect_from(cluster, HOST_A, "scans"), b"A")
        while b"request magic=0x0" not in reader.readline():
            pass
