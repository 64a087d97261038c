"""The host of a writing, polled library client loses power, and no other host can take the volume.

The documented bound is 60 s until the client counts as disconnected, and 60 s until its fence.
`--control` uses a client with its own thread. `--timeout=SECONDS` extends the observation.
"""

import subprocess
import sys
import time

from connector_harness import (HOST_B, LineProcess, get_option, load_library, make_block,
                               mark_connections, open_library_volume, run_nft,
                               start_connector_cluster)
from fault_cluster import BLOCK_SIZE, IS_CONTROL, run_case
from local_cluster import try_write

OWNER_GROUP_ID = 42001
TAKEOVER_TIMEOUT = int(get_option("timeout", 190))


def write_forever(cluster_path):
    library = load_library()
    _, volume = open_library_volume(library, cluster_path, "scans", is_polled=not IS_CONTROL)
    while library.evac_write(volume, 0, make_block(1), BLOCK_SIZE) == 0:
        print("written", flush=True)
        time.sleep(0.01)


def check_product():
    with start_connector_cluster() as cluster:
        cluster.create_volume("scans")
        mark_connections(OWNER_GROUP_ID)
        with LineProcess([sys.executable, "-B", *sys.argv, "--child", cluster.directory],
                         group=OWNER_GROUP_ID) as owner:
            owner.read_until(["written"], 30)
            time.sleep(3)
            run_nft(f"add rule inet faults cuts ct mark {OWNER_GROUP_ID} drop")
        start_time = time.monotonic()
        while True:
            handle = cluster.connect("scans", host=HOST_B)
            error = try_write(handle, make_block(2))
            handle.shutdown()
            elapsed = round(time.monotonic() - start_time)
            if not error or elapsed > TAKEOVER_TIMEOUT:
                break
            time.sleep(3)
        shown = cluster.show_volume("scans")
        sockets = subprocess.run("ss -Htno state established".split(), capture_output=True,
                                 text=True).stdout
        timers = [line.split()[-1] for line in sockets.splitlines()
                  if "timer:(on" in line and not line.endswith(",0)")]
        return not error, (f"{elapsed} s after the power loss another host's write got {error=}; "
                           f"owner={shown['owner']} fenced={shown['fenced_owners']} "
                           f"retransmission_timers={timers}")


if "--child" in sys.argv:
    write_forever(sys.argv[-1])
else:
    run_case(check_product)
