"""After an interrupted backup, a reader's waiting `backup create` gets no hold, and its snapshot
expires. The control omits the interrupted backup.
"""

import os
import time

from fault_cluster import MIB
from local_cluster import Cluster, run_testbed_script


def run_test(testbed, arguments):
    site = testbed.start_site(tls=True)
    directory = testbed.directory / "daily"
    for name in "scans", "archive":
        site.create_filled_volume(name, 12 * MIB)
        site.run("snapshot", "create", f"{name}/first")
    site.run("certificates", "issue", "reader", "vault", "--volume", "scans")
    reader = Cluster(site.directory / "certificates" / "vault")
    reader.run("backup", "create", "scans/first", "--directory", directory)
    site.write_data("scans", 0, os.urandom(12 * MIB))
    site.run("snapshot", "create", "scans/second")
    if not arguments.control:
        site.run("volume", "limit", "scans", "--bandwidth", "1MiB")
        interrupted = reader.spawn_command("backup", "create", "scans/second",
                                           "--directory", directory)
        time.sleep(1)
        interrupted.terminate()
        interrupted.communicate()
        site.run("volume", "limit", "scans", "--bandwidth", "100MiB")
    site.run("volume", "limit", "archive", "--bandwidth", "1MiB")
    other_backup = site.spawn_command("backup", "create", "archive/first", "--directory", directory)
    time.sleep(0.5)
    site.run("snapshot", "create", "scans/third", "--keep", "3s")
    backup = reader.spawn_command("backup", "create", "scans/third", "--directory", directory)
    time.sleep(1)
    site.run("snapshot", "create", "scans/fourth")
    output = backup.communicate()
    other_backup.communicate()
    return backup.returncode != 0, f"status={backup.returncode} {output=}"


run_testbed_script(run_test)
