#!/usr/bin/env -S PYTHONPATH=.:${PYTHONPATH} /usr/bin/python3
"""Records, until it is killed, what one machine, its processes, disks and copies spend time on.

It also exchanges UDP probes with the monitors of the other machines, one after the other, which
separates the network's delay from the product's.
"""

import argparse
import contextlib
import itertools
import os
import random
import re
import socket
import struct
import threading
import time
from collections import Counter
from datetime import datetime
from pathlib import Path

from common import append_record
from harness.cluster import JsonObject

PROBE_INTERVAL = 0.025
SAMPLE_INTERVAL = 2
SOCKET_COUNT_INTERVAL = 30
LOG_PATTERN = re.compile(r"(\S+Z) \w+ +\S+ ([^:]+):?(.*)")
SECONDS_PATTERN = re.compile(r"(\w+)=(\d+\.\d+)")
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


class LogReader:
    """Reduces the debug log of a storage server or controller, which is too large to collect."""

    def __init__(self, path: Path) -> None:
        self.file = path.open()
        self.incomplete_line = ""
        self.seconds_by_disk: dict[str, dict[str, float]] = {}

    def read_new_records(self) -> JsonObject:
        *lines, self.incomplete_line = (self.incomplete_line + self.file.read()).split("\n")
        copies, event_counts = [], Counter[str]()
        for match in filter(None, map(LOG_PATTERN.match, lines)):
            timestamp, event, fields = match.groups()
            seconds = {name: float(value) for name, value in SECONDS_PATTERN.findall(fields)}
            if event == "seconds by activity":
                self.seconds_by_disk[fields.split()[0]] = seconds
            elif event == "seconds of a copy":
                copies.append({
                    "end_time": round(datetime.fromisoformat(timestamp).timestamp(), 2),
                    "block_count": int(fields.partition("block_count=")[2].split()[0]),
                    "seconds": seconds,
                })
            else:
                event_counts[event] += 1
        disk_seconds: Counter[str] = Counter()
        for seconds in self.seconds_by_disk.values():
            disk_seconds.update(seconds)
        return {
            "disk_seconds": {name: round(value, 1) for name, value in disk_seconds.items()},
            "copies": copies, "event_counts": event_counts,
        }


def sample_machine(interface: str) -> JsonObject:
    user, nice, system, idle, iowait, irq, softirq, steal = (
        int(ticks) / TICKS_PER_SECOND for ticks in Path("/proc/stat").read_text().split()[1:9]
    )
    counters = Path("/proc/net/dev").read_text().partition(f"{interface}:")[2].split()
    return {
        "time": round(time.time(), 2),
        "cpu_seconds": round(user + nice + system + irq + softirq, 2),
        "idle_seconds": round(idle + iowait, 2),
        "steal_seconds": steal,
        "received_mb": round(int(counters[0]) / 1e6),
        "sent_mb": round(int(counters[8]) / 1e6),
        "sent_packets": int(counters[9]),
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
    queue_nanoseconds = sum(
        int(path.read_text().split()[1]) for path in Path(f"/proc/{pid}/task").glob("*/schedstat")
    )
    return sockets | {
        "run_queue_seconds": round(queue_nanoseconds / 1e9, 2),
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
    add("--interface", required=True, help="the network interface that has --address")
    add("--log", type=Path, required=True, help="of this machine's storage server or controller")
    arguments = parser.parse_args()
    log_reader = LogReader(arguments.log)
    prober = Prober(arguments.address, arguments.port, arguments.peers)
    while True:
        time.sleep(SAMPLE_INTERVAL - time.time() % SAMPLE_INTERVAL)
        sample = sample_machine(arguments.interface) | log_reader.read_new_records()
        sample["round_trips_ms"] = prober.take_round_trips()
        for path in arguments.pid_directory.glob("*.pid"):
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                sample[path.stem] = sample_process(path.read_text().strip())
        append_record(arguments.output_directory / "machine.jsonl", sample)


if __name__ == "__main__":
    record_samples()
