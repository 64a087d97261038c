"""etcd, or the device that receives a command's output, has no space."""

import subprocess
from pathlib import Path

from harness.cluster import MIB
from harness.polling import wait_until
from test_health_checks import SMALL_CLUSTER, raise_nospace_alarm
from test_map_recovery import wait_for_check
from volume_data import create_filled_volume


def test_server_waits_for_the_end_of_the_nospace_alarm(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    log_path = Path(cluster.get_process("storage-0")["log_path"])
    cluster.kill_processes("storage-0")
    raise_nospace_alarm(cluster)
    cluster.start_process("storage-0")
    wait_until(lambda: "NOSPACE" in log_path.read_text(), "the refusal of the registration")
    cluster.run_etcdctl(cluster.get_process("etcd-0")["address"], "alarm", "disarm")
    wait_until(lambda: "serving disk" in log_path.read_text().partition("NOSPACE")[2],
               "the registration")
    cluster.wait_until_healthy()


def test_loss_is_not_accepted_if_its_ranges_cannot_be_written(start_cluster):
    cluster = start_cluster(servers=3, racks=3, gateways=1)
    create_filled_volume(cluster, "scans", MIB)
    lost_ids = cluster.locate_block("scans", 0)["disks"]
    # The hang keeps a repair from saving the extent between the failures.
    cluster.run("sim", "hang", *lost_ids)
    cluster.run("sim", "fail", *lost_ids)
    wait_for_check(cluster, "lost_extents")
    with open("/dev/full", "w") as output:
        command = cluster.make_command("volume", "accept-loss", "scans")
        assert subprocess.run(command, stdout=output).returncode == 1
    assert cluster.run_json("volume", "accept-loss", "scans") != []
