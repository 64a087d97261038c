"""A pull that zeroes data and then fills the secondary leaves no space for `promote --force`.

The source zeroes a quarter of its volume, rewrites the rest, and is lost while the pull fails. The
control rewrites all of it.
"""

import os

from fault_cluster import MIB
from local_cluster import run_testbed_script, wait_until

VOLUME_SIZE = 80 * MIB


def run_test(testbed, arguments):
    source = testbed.start_site(disk_size="256MiB", extent_size="4MiB")
    secondary = testbed.start_site(disk_size="128MiB", extent_size="4MiB")
    contents = source.create_filled_volume("scans", VOLUME_SIZE)
    source.run("snapshot", "create", "scans/s1")
    secondary.run("mirror", "start", "scans", "--from", source.directory)
    wait_until(lambda: secondary.has_pulled("scans", "s1"), "the first pull")
    zero_size = 0 if arguments.control else VOLUME_SIZE // 4
    source.write_data("scans", 0, bytes(zero_size) + os.urandom(VOLUME_SIZE - zero_size))
    source.run("snapshot", "create", "scans/s2")
    wait_until(lambda: "full" in (secondary.get_mirror_status("scans")["last_error"] or ""),
               "the failure of the pull", 120)
    source.stop_all()
    result = secondary.run("mirror", "promote", "scans", "--force", check=False)
    return (result.returncode != 0 or secondary.read_contents("scans") != contents,
            f"status={result.returncode} {result.stderr.strip()[-200:]}")


run_testbed_script(run_test)
