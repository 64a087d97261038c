#!/usr/bin/env -S PYTHONPATH=.:${PYTHONPATH} /usr/bin/python3
"""Measures what the network can carry beside the clients: all machines pull over bare TCP.

Start it on all storage servers at once, under the clients' load and without a drain.
"""

import argparse
import contextlib
import random
import socket
import threading
import time
from pathlib import Path

from common import append_record
from harness.cluster import MIB

PAYLOAD = random.randbytes(MIB)
# The peers start and end at different times, so the measurement omits this much at each end.
MARGIN_SECONDS = 4


def send_payloads(connection: socket.socket) -> None:
    with connection, contextlib.suppress(OSError):
        while True:
            connection.sendall(PAYLOAD)


def accept_peers(listener: socket.socket) -> None:
    while True:
        threading.Thread(target=send_payloads, args=listener.accept()[:1], daemon=True).start()


def receive_payloads(peer: str, port: int, received_bytes: dict[str, int]) -> None:
    buffer = bytearray(MIB)
    while True:
        with contextlib.suppress(OSError), socket.create_connection((peer, port)) as connection:
            while size := connection.recv_into(buffer):
                received_bytes[peer] += size
        time.sleep(0.1)


def measure_network() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add = parser.add_argument
    add("--servers", nargs="+", required=True, help="addresses of all machines, in one order")
    add("--index", type=int, required=True, help="of this machine in --servers")
    add("--port", type=int, default=7100, help="TCP port of all machines")
    add("--peer-count", type=int, default=8, help="sources of each machine")
    add("--duration", type=int, default=6, help="measured seconds")
    add("--output-directory", type=Path, required=True, help="for network.jsonl")
    arguments = parser.parse_args()
    servers, index = arguments.servers, arguments.index
    listener = socket.create_server((servers[index], arguments.port))
    threading.Thread(target=accept_peers, args=(listener,), daemon=True).start()
    received_bytes = dict.fromkeys(
        (servers[index + 1:] + servers[:index])[:arguments.peer_count], 0
    )
    for peer in received_bytes:
        threading.Thread(
            target=receive_payloads, args=(peer, arguments.port, received_bytes), daemon=True
        ).start()
    time.sleep(MARGIN_SECONDS)
    initial_bytes = sum(received_bytes.values())
    time.sleep(arguments.duration)
    rate = (sum(received_bytes.values()) - initial_bytes) / arguments.duration / 1e6
    append_record(arguments.output_directory / "network.jsonl", {"mb_per_second": round(rate, 1)})
    time.sleep(MARGIN_SECONDS)


if __name__ == "__main__":
    measure_network()
