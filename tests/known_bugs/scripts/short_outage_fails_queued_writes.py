"""A pause of the servers for half of `io_timeout` fails writes of a deep library queue.

The client keeps 1,000 writes in progress on modelled hard disks. `--control` omits the pause.
"""

import ctypes
import random
import signal
import threading
import time

from connector_harness import (COMPLETION_TYPE, load_library, open_library_volume,
                               start_connector_cluster)
from fault_cluster import BLOCK_SIZE, IS_CONTROL, run_case

QUEUE_DEPTH = 1000


def check_product():
    with start_connector_cluster(disk_model="hdd", servers=3, disk_size="512MiB") as cluster:
        cluster.create_volume("scans", "256MiB")
        library = load_library()
        _, volume = open_library_volume(library, cluster.directory, "scans", io_timeout_ms=3000)
        source = ctypes.create_string_buffer(b"x" * BLOCK_SIZE)
        free_slots, statuses = threading.Semaphore(QUEUE_DEPTH), []
        callback = COMPLETION_TYPE(
            lambda _, status, message: (statuses.append(status), free_slots.release()))

        def pause_servers():
            servers = list(cluster.get_pids("storage"))
            cluster.signal_processes(*servers, signal_number=signal.SIGSTOP)
            time.sleep(1.5)
            cluster.signal_processes(*servers, signal_number=signal.SIGCONT)

        if not IS_CONTROL:
            threading.Timer(10, pause_servers).start()
        deadline = time.monotonic() + 20
        while time.monotonic() < deadline:
            free_slots.acquire()
            library.evac_submit_write(
                volume, random.randrange(4096) * BLOCK_SIZE, source, BLOCK_SIZE, callback, None
            )
        for _ in range(QUEUE_DEPTH):
            free_slots.acquire()
        failure_count = sum(map(bool, statuses))
        return failure_count == 0, f"{failure_count} of {len(statuses)} writes failed"


run_case(check_product)
