"""Measurements of the machine, which limit what the disk models can deliver."""

import contextlib
import ctypes
import multiprocessing
import os
import time
from collections.abc import Iterator
from multiprocessing.connection import Connection
from pathlib import Path

from harness.cluster import JsonObject

PR_SET_TIMERSLACK = 29
PROBE_SECONDS = 0.002


def probe_timer(connection: Connection) -> None:
    """Sends the sorted lateness of its sleeps once `connection` receives a message."""
    ctypes.CDLL(None).prctl(PR_SET_TIMERSLACK, 1, 0, 0, 0)
    latenesses = []
    while not connection.poll():
        start_time = time.monotonic()
        time.sleep(PROBE_SECONDS)
        latenesses.append(time.monotonic() - start_time - PROBE_SECONDS)
    connection.send(sorted(latenesses))


def read_busy_seconds() -> float:
    ticks = [int(word) for word in Path("/proc/stat").read_text().split()[1:9]]
    return (sum(ticks) - ticks[3] - ticks[4]) / os.sysconf("SC_CLK_TCK")


def read_cpu_seconds(process_id: int) -> float:
    fields = Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def read_resident_bytes(process_id: int) -> int:
    page_count = int(Path(f"/proc/{process_id}/statm").read_text().split()[1])
    return page_count * os.sysconf("SC_PAGE_SIZE")


@contextlib.contextmanager
def measure_host(figures: JsonObject) -> Iterator[None]:
    """Adds the timer lateness and the busy cores to `figures` on exit."""
    connection, child_connection = multiprocessing.Pipe()
    multiprocessing.Process(target=probe_timer, args=(child_connection,), daemon=True).start()
    start_time, busy_seconds = time.monotonic(), read_busy_seconds()
    yield
    connection.send(None)
    latenesses = connection.recv()
    figures["timer_lateness_mean_us"] = round(1e6 * sum(latenesses) / len(latenesses))
    figures["timer_lateness_p99_us"] = round(1e6 * latenesses[len(latenesses) * 99 // 100])
    duration = time.monotonic() - start_time
    figures["busy_cores"] = round((read_busy_seconds() - busy_seconds) / duration, 1)
