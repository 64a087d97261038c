#!/usr/bin/env -S PYTHONPATH=.:${PYTHONPATH} /usr/bin/python3
"""Measures the CPU time of the transfers that no request can avoid; see journal/data-path.md."""

import argparse
import multiprocessing
import os
import random
import resource
import socket
import tempfile
import time
from collections.abc import Callable
from functools import partial

from harness.cluster import BLOCK_SIZE
from harness.testbed import print_figures

# As many threads as the benchmark's cluster and its clients have, so that they share the caches.
PAIR_COUNT = 10
FILE_BLOCK_COUNT = 8192
OPERATION_COUNT = 30000
MESSAGE_SIZE = 64


def measure_processes(name: str, functions: list[Callable[[], None]], operation_count: int) -> None:
    def read_child_cpu_seconds() -> float:
        usage = resource.getrusage(resource.RUSAGE_CHILDREN)
        return usage.ru_utime + usage.ru_stime

    processes = [multiprocessing.Process(target=function) for function in functions]
    cpu_seconds, start_time = read_child_cpu_seconds(), time.monotonic()
    for process in processes:
        process.start()
    for process in processes:
        process.join()
    if any(process.exitcode != 0 for process in processes):
        raise RuntimeError(f"a process of the measurement name={name} failed")
    print_figures(name, ops=operation_count / (time.monotonic() - start_time),
                  cpu_us=(read_child_cpu_seconds() - cpu_seconds) * 1e6 / operation_count)


def transfer_blocks(transfer: Callable[[int, list[bytearray], int], int], descriptor: int) -> None:
    buffers = [bytearray(os.urandom(BLOCK_SIZE))]
    for index in random.choices(range(FILE_BLOCK_COUNT), k=OPERATION_COUNT):
        transfer(descriptor, buffers, index * BLOCK_SIZE)


def measure_files(directory: str) -> None:
    files = [tempfile.TemporaryFile(dir=directory) for _ in range(PAIR_COUNT)]
    for file in files:
        for index in range(FILE_BLOCK_COUNT):
            os.pwrite(file.fileno(), bytes(BLOCK_SIZE), index * BLOCK_SIZE)
    for name, transfer in (("tmpfs.read", os.preadv), ("tmpfs.write", os.pwritev)):
        measure_processes(name, [partial(transfer_blocks, transfer, file.fileno())
                                 for file in files], PAIR_COUNT * OPERATION_COUNT)


def exchange_messages(connection: socket.socket, send_size: int, receive_size: int,
                      window_count: int) -> None:
    """Sends `window_count` messages ahead, and then one for each that it receives."""
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    message, buffer = os.urandom(send_size), bytearray(receive_size)
    connection.sendall(message * window_count)
    for index in range(OPERATION_COUNT):
        connection.recv_into(buffer, receive_size, socket.MSG_WAITALL)
        if index + window_count < OPERATION_COUNT:
            connection.sendall(message)


def measure_exchanges(name: str, response_size: int, window_count: int) -> None:
    functions: list[Callable[[], None]] = []
    with socket.create_server(("127.0.0.1", 0)) as listener:
        for _ in range(PAIR_COUNT):
            client = socket.create_connection(listener.getsockname())
            functions += [
                partial(exchange_messages, client, MESSAGE_SIZE, response_size, window_count),
                partial(exchange_messages, listener.accept()[0], response_size, MESSAGE_SIZE, 0)]
    measure_processes(name, functions, PAIR_COUNT * OPERATION_COUNT)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--memory-directory", default="/dev/shm", help="default: %(default)s")
    measure_files(parser.parse_args().memory_directory)
    measure_exchanges("tcp.block", BLOCK_SIZE, window_count=32)
    measure_exchanges("tcp.message", MESSAGE_SIZE, window_count=32)


if __name__ == "__main__":
    main()
