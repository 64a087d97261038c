"""Without a fault, queued trims of 4 MiB on an empty shared volume get ENOSPC and EIO.

--control trims 16 MiB with each request.
"""

import collections

from fault_cluster import IS_CONTROL, MIB, Cluster, run_case, wait_for_command

VOLUME_SIZE = 32 << 30
REQUEST_SIZE = (16 if IS_CONTROL else 4) * MIB
QUEUE_DEPTH = 4096


def check_trims():
    options = ("--servers", 4, "--disks-per-server", 1, "--disk-size", "128MiB")
    with Cluster(*options, "--extent-size", "64MiB") as cluster:
        cluster.run_command("volume", "create", "index", "--size", VOLUME_SIZE, "--shared")
        handle = cluster.connect_volume("index")
        cookies, results = collections.deque(), collections.Counter()
        for offset in range(0, VOLUME_SIZE, REQUEST_SIZE):
            cookies.append(handle.aio_trim(REQUEST_SIZE, offset))
            if len(cookies) == QUEUE_DEPTH:
                results[wait_for_command(handle, cookies.popleft(), 40)] += 1
        results.update(wait_for_command(handle, cookie, 40) for cookie in cookies)
        return set(results) == {"ok"}, f"results={dict(results)}"


run_case(check_trims)
