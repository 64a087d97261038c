#!/usr/bin/env -S PYTHONPATH=.:${PYTHONPATH} /usr/bin/python3
"""Records, once a second until it is killed, what one machine and its processes use.

It also exchanges UDP probes with the monitors of the other machines, one after the other, which
separates the network's delay from the product's.
"""

import argparse
import contextlib
import itertools
import os
import random
import socket
import struct
import threading
import time
from pathlib import Path

from common import append_record
from harness.cluster import JsonObject

PROBE_INTERVAL = 0.025
SOCKET_COUNT_INTERVAL = 10
# Whether the datagram is a reply, and the sender's time.
PROBE_FORMAT = struct.Struct("<?d")
TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")


class Prober:
    def __init__(self, address: str, port: int, peers: list[str]) -> None:
        self.socket = socket.socket(type=socket.SOCK_DGRAM)
        self.socket.bind((address, port))
        self.peers = [(peer, port) for peer in random.sample(peers, len(peers)) if peer != address]
        self.round_trips_ms: list[float] = []
        for target in (self.send_probes, self.receive_probes):
            threading.Thread(target=target, daemon=True).start()

    def send_probes(self) -> None:
        for peer in itertools.cycle(self.peers):
            with contextlib.suppress(OSError):  # The peer may be the machine that was lost.
                self.socket.sendto(PROBE_FORMAT.pack(False, time.monotonic()), peer)
            time.sleep(PROBE_INTERVAL)

    def receive_probes(self) -> None:
        while True:
            datagram, peer = self.socket.recvfrom(PROBE_FORMAT.size)
            is_reply, send_time = PROBE_FORMAT.unpack(datagram)
            if is_reply:
                self.round_trips_ms.append(1000 * (time.monotonic() - send_time))
            else:
                self.socket.sendto(PROBE_FORMAT.pack(True, send_time), peer)

    def take_round_trips(self) -> list[int]:
        round_trips_ms, self.round_trips_ms = self.round_trips_ms, []
        return [round(value) for value in round_trips_ms]


def sample_machine() -> JsonObject:
    user, nice, system, _, _, irq, softirq, steal = map(
        int, Path("/proc/stat").read_text().split()[1:9]
    )
    return {
        "time": round(time.time(), 2),
        "cpu_seconds": (user + nice + system + irq + softirq) / TICKS_PER_SECOND,
        "steal_seconds": steal / TICKS_PER_SECOND,
    }


def count_sockets(pid: str) -> int:
    socket_count = 0
    for entry in os.scandir(f"/proc/{pid}/fd"):
        with contextlib.suppress(FileNotFoundError):
            socket_count += os.readlink(entry).startswith("socket:")
    return socket_count


def sample_process(pid: str) -> JsonObject:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    sockets = {} if int(time.time()) % SOCKET_COUNT_INTERVAL else {"sockets": count_sockets(pid)}
    return sockets | {
        "cpu_seconds": (int(fields[11]) + int(fields[12])) / TICKS_PER_SECOND,
        "rss_mib": int(fields[21]) * os.sysconf("SC_PAGE_SIZE") >> 20,
    }


def record_samples() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--output-directory", type=Path, required=True)
    add("--address", required=True, help="of this machine")
    add("--port", type=int, default=7000, help="UDP port of all monitors")
    add("--peers", nargs="+", required=True, help="addresses of the machines to probe")
    add("--pid-directory", type=Path, required=True, help="has a file ROLE.pid for each process")
    arguments = parser.parse_args()
    prober = Prober(arguments.address, arguments.port, arguments.peers)
    while True:
        time.sleep(1 - time.time() % 1)
        sample = sample_machine() | {"round_trips_ms": prober.take_round_trips()}
        for path in arguments.pid_directory.glob("*.pid"):
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                sample[path.stem] = sample_process(path.read_text().strip())
        append_record(arguments.output_directory / "machine.jsonl", sample)


if __name__ == "__main__":
    record_samples()
