"""An export reaches one volume of one cluster, or fails."""

import nbd
import pytest

from data_directories import empty_data_directory
from harness.cluster import MIB
from harness.programs import run_program


@pytest.mark.parametrize("program", ["libnbd", "qemu"])
def test_printed_export_does_not_reach_the_next_volume_of_its_name(module_cluster, program):
    cluster, name = module_cluster, f"scans-{program}"
    cluster.create_volume(name, MIB)
    command = ("volume", "uri", name, "--read-only", "--program", program)
    arguments = cluster.run_json(*command)["arguments"]
    run_program("qemu-img", "info", *arguments)

    cluster.run("volume", "rename", name, f"archive-{program}")
    cluster.create_volume(name, MIB)
    refusal = run_program("qemu-img", "info", *arguments, expected_status=1).stderr
    assert "belongs to another volume" in refusal
    run_program("qemu-img", "info", *cluster.run_json(*command)["arguments"])


def test_no_thread_of_a_gateway_serves_a_new_cluster(start_cluster):
    cluster = start_cluster(servers=3, disks_per_server=1, racks=3)
    cluster.create_volume("first", MIB)
    cluster.connect("first").shutdown()

    names = [name for name in cluster.list_process_names() if not name.startswith("gateway")]
    cluster.kill_processes(*names)
    for name in names:
        empty_data_directory(cluster, name)
    cluster.start_all()
    cluster.create_volume("second", MIB)
    cluster.connect("second", gateway=1).shutdown()
    with pytest.raises(nbd.Error):
        cluster.connect("second")


def test_each_export_name_for_qemu_is_unique(module_cluster):
    module_cluster.create_volume("unique", "1MiB")
    command = ("volume", "uri", "unique", "--program", "qemu")
    assert module_cluster.run(*command).stdout != module_cluster.run(*command).stdout
