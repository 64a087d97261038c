"""Small clusters that mirror each other."""

import subprocess
from collections.abc import Callable

from background import set_disk_latency
from harness.local_cluster import LocalCluster
from harness.polling import wait_until

SITE_OPTIONS = {"servers": 3, "racks": 3, "disks_per_server": 1, "gateways": 1}


def get_mirror(cluster: LocalCluster, name: str) -> dict:
    return cluster.run_json("mirror", "status", name)[0]


def wait_for_pull(cluster: LocalCluster, name: str, snapshot: str) -> None:
    def is_pulled() -> bool:
        status = get_mirror(cluster, name)
        return (status["last_snapshot"], status["state"]) == (snapshot, "idle")

    wait_until(is_pulled, f"the pull of {snapshot}")


def start_mirror(source: LocalCluster, secondary: LocalCluster, name: str, snapshot: str) -> None:
    """Creates `snapshot` on `source`, and waits until a new mirror has pulled it."""
    source.run("snapshot", "create", f"{name}/{snapshot}")
    secondary.run("mirror", "start", name, "--from", source.path)
    wait_for_pull(secondary, name, snapshot)


def kill_command(
    cluster: LocalCluster, condition: Callable[[], object], *arguments: object
) -> None:
    """Kills a command once `condition` shows its first effect. Slow disks delay its next step."""
    set_disk_latency(cluster, "400ms")
    with subprocess.Popen(cluster.make_command(*arguments)) as process:
        wait_until(condition, f"the first effect of {arguments}", interval=0.01)
        process.kill()
    set_disk_latency(cluster, "0")
