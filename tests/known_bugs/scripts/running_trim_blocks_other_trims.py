"""Two of twelve servers are killed during large trims of a shared volume. The client's large trims
of available extents then wait too. In the control no trim is in progress at the kill.
"""

import time

from fault_cluster import BLOCK_SIZE, MIB
from local_cluster import SetupError, run_testbed_script

EXTENT_COUNT = 256
TRIM_EXTENTS = 17


def wait_for_trim(handle, cookie, timeout):
    deadline = time.monotonic() + timeout
    while not handle.aio_command_completed(cookie):
        if time.monotonic() > deadline:
            return False
        handle.poll(10)
    return True


def run_test(testbed, arguments):
    site = testbed.start_site(servers=12, racks=12, disks_per_server=1, extent_size="1MiB")
    site.run("volume", "create", "scans", "--size", EXTENT_COUNT * MIB, "--shared",
             "--stripe-width", 1)
    first, second = site.connect("scans"), site.connect("scans")
    for index in range(EXTENT_COUNT):
        first.pwrite(b"x" * BLOCK_SIZE, index * MIB)
    disk_servers = {disk["id"]: disk["server"] for disk in site.list_disks()}
    servers = [{disk_servers[disk_id] for disk_id in extent["disks"]}
               for extent in site.run_json("volume", "extents", "scans")]
    pair = set(sorted(servers[0])[:2])
    start = next(start for start in range(TRIM_EXTENTS, EXTENT_COUNT - TRIM_EXTENTS)
                 if not any(pair <= other for other in servers[start:start + TRIM_EXTENTS]))
    trim_count = 1 if arguments.control else 512
    cookies = [first.aio_trim(TRIM_EXTENTS * MIB, 0) for _ in range(trim_count)]
    if not wait_for_trim(first, cookies[0], 20):
        raise SetupError("the first trim has not completed")
    site.kill_processes(*pair)
    time.sleep(5)
    if not wait_for_trim(second, second.aio_trim((TRIM_EXTENTS - 1) * MIB, start * MIB), 20):
        raise SetupError("a small trim of available extents has not completed")
    is_complete = wait_for_trim(second, second.aio_trim(TRIM_EXTENTS * MIB, start * MIB), 25)
    return not is_complete, f"a trim of {TRIM_EXTENTS} available extents has {is_complete=}"


run_testbed_script(run_test)
