"""A group's pull gives the space of one volume to the next, and blocks `promote --force`.

The source rewrites both, and that pull fails. It then zeroes `data`, and is lost after the next
pull has failed too. The control rewrites `data` again.
"""

import os

from fault_cluster import MIB
from local_cluster import run_testbed_script, wait_until

VOLUME_SIZES = {"data": 16 * MIB, "log": 64 * MIB}


def run_test(testbed, arguments):
    source = testbed.start_site(disk_size="256MiB", extent_size="4MiB")
    secondary = testbed.start_site(disk_size="128MiB", extent_size="4MiB")
    contents = {name: source.create_filled_volume(name, size)
                for name, size in VOLUME_SIZES.items()}
    source.run("group", "create", "db", *VOLUME_SIZES)
    source.run("snapshot", "create", "db/s1")
    secondary.run("mirror", "start", "db", "--from", source.directory)
    wait_until(lambda: secondary.has_pulled("db", "s1"), "the first pull")
    for name, size in VOLUME_SIZES.items():
        source.write_data(name, 0, os.urandom(size))
    source.run("snapshot", "create", "db/s2")
    wait_until(lambda: "full" in (secondary.get_mirror_status("db")["last_error"] or ""),
               "the failure of the pull", 120)
    source.write_data("data", 0, (os.urandom if arguments.control else bytes)(VOLUME_SIZES["data"]))
    source.run("snapshot", "create", "db/s3")
    wait_until(lambda: source.list_snapshots("log")[-1]["holds"] and not secondary.get_owner("log"),
               "the end of the next pull", 120)
    source.stop_all()
    result = secondary.run("mirror", "promote", "db", "--force", check=False)
    return (result.returncode != 0
            or any(secondary.read_contents(name) != data for name, data in contents.items()),
            f"status={result.returncode} {result.stderr.strip()[-200:]}")


run_testbed_script(run_test)
