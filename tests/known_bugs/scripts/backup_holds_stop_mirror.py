"""Backups to a second directory stop a mirror that has the same `reader` certificate.

The control backs up to one directory.
"""

import os

from fault_cluster import BLOCK_SIZE, MIB
from local_cluster import Cluster, poll_until, run_testbed_script


def run_test(testbed, arguments):
    source = testbed.start_site(tls=True)
    secondary = testbed.start_site(tls=True)
    source.create_filled_volume("scans", 2 * MIB)
    source.run("certificates", "issue", "reader", "site-b", "--volume", "scans")
    reader = Cluster(source.directory / "certificates" / "site-b")
    source.run("snapshot", "create", "scans/first")
    secondary.run("mirror", "start", "scans", "--from", reader.directory / "client.toml")
    secondary.wait_for_pull("scans", "first")
    for directory in ["daily", "daily" if arguments.control else "weekly"]:
        reader.print_command("backup", "create", "scans/first",
                             "--directory", testbed.directory / directory)
    source.write_data("scans", 0, os.urandom(BLOCK_SIZE))
    source.run("snapshot", "create", "scans/second")
    has_pulled = poll_until(lambda: secondary.has_pulled("scans", "second"), 25, 0.5)
    print("holds:", {row["name"]: row["holds"] for row in source.list_snapshots("scans")})
    status = secondary.get_mirror_status("scans")
    return not has_pulled, " ".join(
        f"{key}={status[key]}" for key in ("state", "last_snapshot", "last_error"))


run_testbed_script(run_test)
