"""A start of the whole cluster without one of its control machines."""

import re
from pathlib import Path

from harness.cluster import MIB
from harness.polling import wait_until
from volume_data import assert_contents, create_filled_volume


def test_status_names_the_command_that_starts_etcd_without_a_member(cluster):
    contents = create_filled_volume(cluster, "volume", 4 * MIB)
    names = [name for role in ("etcd", "controller", "storage", "gateway")
             for name in cluster.list_process_names(role)]
    cluster.kill_processes(*names)
    for name in ("etcd-0", "etcd-1", "controller-0", "controller-1"):
        cluster.start_process(name)

    def find_command():
        return re.search("`touch (.+?)`", cluster.run("status", expected_status=1).stderr)

    Path(wait_until(find_command, "a command in the error of `evac status`")[1]).touch()
    for name in cluster.list_process_names("storage") + cluster.list_process_names("gateway"):
        cluster.start_process(name)
    assert_contents(cluster.connect("volume"), contents)
