"""`backup create` leaves its snapshot without a hold, so the snapshot expires and the backup fails.

--mode wait: the command waits for the backup of another volume. The control uses another directory.
--mode reader: a `reader` certificate has a second directory. The control has one.
"""

import os
import time

from fault_cluster import MIB
from local_cluster import Cluster, run_testbed_script


def run_test(testbed, arguments):
    site = testbed.start_site(tls=True)
    site.create_filled_volume("scans", 12 * MIB)
    client, other_backup = site, None
    if arguments.mode == "reader":
        site.run("certificates", "issue", "reader", "vault", "--volume", "scans")
        client = Cluster(site.directory / "certificates" / "vault")
        site.run("snapshot", "create", "scans/first")
        for name in ["daily"] if arguments.control else ["daily", "weekly"]:
            client.run("backup", "create", "scans/first", "--directory", testbed.directory / name)
        site.write_data("scans", 0, os.urandom(12 * MIB))
        # The limit stands for a large volume.
        site.run("volume", "limit", "scans", "--bandwidth", "1MiB")
    else:
        site.create_filled_volume("archive", 12 * MIB)
        site.run("snapshot", "create", "archive/first")
        site.run("volume", "limit", "archive", "--bandwidth", "1MiB")
        other_backup = site.spawn_command(
            "backup", "create", "archive/first",
            "--directory", testbed.directory / ("other" if arguments.control else "daily"))
        time.sleep(0.5)
    site.run("snapshot", "create", "scans/second", "--keep", "3s")
    backup = client.spawn_command("backup", "create", "scans/second", "--directory",
                                  testbed.directory / "daily")
    time.sleep(1)
    site.run("snapshot", "create", "scans/third")
    print("holds:", {row["name"]: row["holds"] for row in site.list_snapshots("scans")})
    errors = backup.communicate()[1]
    if other_backup:
        other_backup.communicate()
    return backup.returncode != 0, f"status={backup.returncode} {errors.strip().splitlines()[-1:]}"


run_testbed_script(run_test, lambda parser: parser.add_argument(
    "--mode", choices=["wait", "reader"], default="wait"))
