"""Allocation of loopback port ranges that is exclusive across processes."""

import contextlib
import fcntl
import socket
from collections.abc import Iterator
from pathlib import Path

FIRST_PORT = 11000
END_PORT = 32000
RANGE_SIZE = 500
# Independent of TMPDIR, because concurrent test runs must lock the same files.
LOCK_DIRECTORY = Path("/tmp")


def is_port_free(port: int) -> bool:
    with socket.socket() as listener:
        listener.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        try:
            listener.bind(("127.0.0.1", port))
        except OSError:
            return False
    return True


@contextlib.contextmanager
def claim_port_range() -> Iterator[int]:
    """Yields the first of RANGE_SIZE free ports and holds their lock file until exit."""
    for base_port in range(FIRST_PORT, END_PORT, RANGE_SIZE):
        lock_path = LOCK_DIRECTORY / f"evac-test-ports-{base_port}.lock"
        with contextlib.ExitStack() as stack:
            try:
                lock_file = stack.enter_context(lock_path.open("a"))
                fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except (BlockingIOError, PermissionError):
                continue
            if all(is_port_free(port) for port in range(base_port, base_port + RANGE_SIZE)):
                yield base_port
                return
    raise RuntimeError(f"no free range of {RANGE_SIZE} ports in [{FIRST_PORT}, {END_PORT})")
