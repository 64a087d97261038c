"""After a machine of the secondary dies in a first pull, the next pull rewrites the volume's holes.

The volume has 16 MiB of data in 256 GiB. The pulling gateway and one storage server are killed
together. Meanwhile, a client writes new blocks of another volume of the secondary's cluster.
`--control` kills only the gateway.
"""

import os
import time

import nbd

from fault_cluster import BLOCK_SIZE, MIB
from local_cluster import run_testbed_script, wait_until


def run_test(testbed, arguments):
    site_a = testbed.start_site(extent_size="128MiB")
    site_b = testbed.start_site(servers=4, extent_size="128MiB", gateways=2)
    site_a.run("volume", "create", "scans", "--size", "256GiB")
    site_a.write_data("scans", 0, os.urandom(16 * MIB))
    site_a.run("snapshot", "create", "scans/first")
    site_b.run("volume", "create", "other", "--size", "1GiB")
    site_b.signal_processes("gateway-1")
    disks = [disk["id"] for disk in site_a.run_json("disk", "list")]
    site_a.run("sim", "slow", *disks, "--latency", "400ms")
    site_b.run("mirror", "start", "scans", "--from", site_a.directory)
    wait_until(
        lambda: site_b.get_mirror_status("scans")["state"] == "copying", "pull", interval=0.02
    )
    time.sleep(0.5)
    site_b.signal_processes("gateway-0", *([] if arguments.control else ["storage-0"]))
    site_a.run("sim", "heal", *disks)
    site_b.run("cluster", "start", "gateway-1")

    handle = site_b.connect("other", gateway=1)
    largest_remainder, errors, failed_write_count, block = 0, set(), 0, 0
    start_time = time.monotonic()
    while time.monotonic() < start_time + 120:
        status = site_b.get_mirror_status("scans")
        largest_remainder = max(largest_remainder, status["remaining_bytes"])
        errors |= {"index is full"} if "index is full" in str(status["last_error"]) else set()
        if status["last_snapshot"]:
            break
        try:
            block += 1
            handle.pwrite(os.urandom(BLOCK_SIZE), block * BLOCK_SIZE)
        except nbd.Error as error:
            failed_write_count += 1
            errors.add(error.errno)
        time.sleep(0.2)
    return (
        largest_remainder > 64 * MIB or bool(errors),
        (
            f"largest_remaining_mib={largest_remainder // MIB} for 16 MiB of data;"
            f" errors={sorted(errors)} "
            f"failed_writes_of_other_volume={failed_write_count} "
            f"seconds={time.monotonic() - start_time:.0f} last_snapshot={status['last_snapshot']}"
        ),
    )


run_testbed_script(run_test)
