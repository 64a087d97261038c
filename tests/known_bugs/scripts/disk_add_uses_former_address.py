"""`disk add` sends its request to the former address of a server that has been replaced.

As docs/operations/disks.md describes, the old disks are marked as failed, and a machine with a new
address takes the name. The control removes the failed disk first.
"""

import shutil
import subprocess

from fault_cluster import EVAC_BINARY
from local_cluster import replace_setting, run_script, start_cluster, wait_until


def run_scenario(arguments):
    with start_cluster(servers=4, disk_size="128MiB") as cluster:
        old_disk = cluster.list_disks(server="storage-0")[0]
        cluster.kill_processes("storage-0")
        wait_until(lambda: cluster.run("disk", "fail", old_disk["id"], check=False).returncode == 0,
                   "`disk fail`")
        if arguments.control:
            cluster.run("disk", "remove", old_disk["id"])
        path = cluster.directory / "storage-0/config.toml"
        path.write_text(path.read_text().replace("slot-0.img", "new-0.img"))
        replace_setting(path, "listen", "127.0.0.2:12000")
        shutil.rmtree(cluster.get_data_directory("storage-0"))
        cluster.get_data_directory("storage-0").mkdir()
        server = subprocess.Popen([EVAC_BINARY, "run", path], stderr=subprocess.DEVNULL)
        try:
            wait_until(lambda: any(disk["state"] == "active" for disk in
                                   cluster.list_disks(server="storage-0")), "the new server's disk")
            result = subprocess.run(
                [EVAC_BINARY, "disk", "add", "--server", "storage-0", "--size", "128MiB", "--path",
                 cluster.directory.parent / "added.img", "--cluster",
                 cluster.directory / "client.toml"], capture_output=True, text=True, timeout=60)
        finally:
            server.kill()
            server.wait()
        return (
            result.returncode != 0,
            f"status={result.returncode} {result.stderr.partition(chr(10))[0][-70:]}",
        )


run_script(run_scenario)
