"""Library clients that each read one scan and close are not held to `volume limit`.

`--control` makes the same reads through one client.
"""

import ctypes
import time

from connector_harness import load_library, open_library_volume, start_connector_cluster
from fault_cluster import IS_CONTROL, MIB, run_case

SCAN_SIZE = 8 * MIB
LIMIT_MIB = 4
DURATION = 10


def check_product():
    with start_connector_cluster() as cluster:
        cluster.create_volume("scans")
        cluster.write_bytes("scans", b"s" * SCAN_SIZE)
        cluster.run("volume", "limit", "scans", "--bandwidth", f"{LIMIT_MIB}MiB")
        time.sleep(2)
        library, buffer = load_library(), ctypes.create_string_buffer(SCAN_SIZE)
        client, byte_count, start_time = None, 0, time.monotonic()
        while time.monotonic() < start_time + DURATION:
            if client is None:
                client, volume = open_library_volume(library, cluster.directory, "scans")
            assert library.evac_read(volume, 0, buffer, SCAN_SIZE) == 0
            assert buffer.raw == b"s" * SCAN_SIZE
            byte_count += SCAN_SIZE
            if not IS_CONTROL:
                library.evac_close_volume(volume)
                library.evac_close_client(client)
                client = None
        rate_mib = (byte_count - SCAN_SIZE) / MIB / (time.monotonic() - start_time)
        return rate_mib < 1.5 * LIMIT_MIB, f"{rate_mib:.1f} MiB/s at a limit of {LIMIT_MIB} MiB/s"


run_case(check_product)
