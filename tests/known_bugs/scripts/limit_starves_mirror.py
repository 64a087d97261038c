"""A mirror falls ever further behind an application that writes at 95% of its volume's limit.

The control writes at 20% of the limit.
"""

import os
import threading
import time

from fault_cluster import BLOCK_SIZE, MIB
from local_cluster import run_testbed_script

LIMIT = 8 * MIB
VOLUME_SIZE = 160 * MIB


def run_test(testbed, arguments):
    source, secondary = testbed.start_site(disk_size="1GiB"), testbed.start_site(disk_size="1GiB")
    source.run("volume", "create", "scans", "--size", "160MiB")
    source.run("snapshot", "create", "scans/s0")
    secondary.run("mirror", "start", "scans", "--from", source.directory / "client.toml")
    secondary.wait_for_pull("scans", "s0")
    source.run("volume", "limit", "scans", "--bandwidth", "8MiB")
    handle, stop = source.connect("scans"), threading.Event()
    rate = LIMIT * (0.2 if arguments.control else 0.95)

    def write_blocks():
        data, start_time, offset = os.urandom(4 * BLOCK_SIZE), time.monotonic(), 0
        while not stop.is_set():
            handle.pwrite(data, offset % VOLUME_SIZE)
            offset += len(data)
            time.sleep(max(0, start_time + offset / rate - time.monotonic()))

    writer = threading.Thread(target=write_blocks, daemon=True)
    writer.start()
    for index in range(1, 11):
        time.sleep(3)
        source.run("snapshot", "create", f"scans/s{index}")
    last_snapshot = secondary.get_mirror_status("scans")["last_snapshot"]
    stop.set()
    writer.join()
    return int(last_snapshot[1:]) < 5, f"the secondary has {last_snapshot}, and the source s10"


run_testbed_script(run_test)
