"""What a certificate alone cannot do to the data and the operators of a cluster."""

import os
import re
import subprocess

from data_directories import empty_data_directory
from harness.cluster import MIB, Cluster
from harness.polling import wait_until
from harness.programs import EVAC_BINARY
from test_log_hosts import ONE_DISK_OPTIONS
from test_snapshot_losses import restart_without_journals
from test_tenants import assert_refused, issue_certificate
from upgrade_steps import get_health_checks, start_processes_except
from volume_data import create_filled_volume
from write_logs import list_flash_devices


def use_controller_credentials(cluster):
    configuration = cluster.directory / "controller-client.toml"
    configuration.write_text(re.sub(r"(?m)^certificates = .*",
                                    'certificates = "certificates/controller-0"',
                                    (cluster.directory / "client.toml").read_text()))
    return Cluster(configuration)


def test_only_a_controller_gives_up_the_data_of_a_locked_snapshot(start_cluster):
    cluster = start_cluster(tls=True, disks_per_server=1)
    create_filled_volume(cluster, "scans", MIB)
    cluster.run("snapshot", "create", "scans/locked", "--lock", "30d")
    disk_ids = cluster.locate_block("scans", 0)["disks"]
    cluster.kill_processes(*(cluster.get_disk(disk_id)["server"] for disk_id in disk_ids))
    for disk_id in disk_ids:
        cluster.wait_for_disk_state(disk_id, "offline")
    cluster.run("disk", "fail", "--force", *disk_ids)
    assert_refused(cluster, "volume", "accept-loss", "scans", message="'scans/locked' is locked")
    assert_refused(cluster, "disk", "remove", *disk_ids, message="still records a copy")
    assert [row["state"] for row in cluster.run_json("snapshot", "list")] == ["ready"]

    use_controller_credentials(cluster).run("volume", "accept-loss", "scans")
    assert [row["state"] for row in cluster.run_json("snapshot", "list")] == ["damaged"]


def test_only_a_controller_gives_up_unconfirmed_extents_of_a_locked_snapshot(start_cluster):
    cluster = start_cluster(tls=True, disks_per_server=1)
    create_filled_volume(cluster, "scans", 16 * MIB)
    cluster.run("snapshot", "create", "scans/locked", "--lock", "30d")
    backup_path = cluster.directory / "map.backup"
    cluster.run("map", "backup", backup_path)
    disk_ids = cluster.locate_block("scans", 0)["disks"]
    servers = [cluster.get_disk(disk_id)["server"] for disk_id in disk_ids]
    cluster.stop_all()
    for member in cluster.list_process_names("etcd"):
        empty_data_directory(cluster, member)
    start_processes_except(cluster, *servers)
    wait_until(lambda: "map_lost" in get_health_checks(cluster), "the check map_lost")
    cluster.run("map", "restore", backup_path)
    cluster.run("map", "reconcile", "--allow-incomplete", expected_status=1)
    cluster.run("disk", "fail", "--force", *disk_ids)
    assert_refused(cluster, "volume", "accept-loss", "scans", message="'scans/locked' is locked")
    use_controller_credentials(cluster).run("volume", "accept-loss", "scans")
    assert [row["state"] for row in cluster.run_json("snapshot", "list")] == ["damaged"]


def test_only_a_controller_gives_up_a_write_log_beside_a_locked_snapshot(start_cluster):
    cluster = start_cluster(tls=True, **ONE_DISK_OPTIONS)
    create_filled_volume(cluster, "scans", MIB)
    cluster.run("snapshot", "create", "scans/locked", "--lock", "30d")
    device = list_flash_devices(cluster)[0]
    cluster.kill_processes(device["server"])
    cluster.wait_for_disk_state(cluster.list_disk_ids(device["server"])[0], "offline")
    command = ["flash", "remove", "--force", device["id"]]
    assert_refused(cluster, *command, message="'scans/locked' is locked")
    use_controller_credentials(cluster).run(*command)
    assert device["id"] not in [row["id"] for row in list_flash_devices(cluster)]


def test_only_a_controller_accepts_the_salvage_of_a_locked_snapshot(start_cluster):
    cluster = start_cluster(tls=True, servers=3, racks=3, disks_per_server=1)
    for name, options in [("reports", []), ("scans", ["--lock", "30d"])]:
        create_filled_volume(cluster, name, MIB)
        cluster.run("snapshot", "create", f"{name}/first", *options)
    disks = cluster.list_disks()
    restart_without_journals(cluster, disks)
    wait_until(lambda: str(cluster.get_status()["checks"]).count("'salvaged_disk'") == 3,
               "three salvaged disks")
    assert_refused(cluster, "disk", "accept-salvage", "--force", disks[0]["id"],
                   message="'scans/first' is locked")
    assert [row["state"] for row in cluster.run_json("snapshot", "list")] == ["ready"] * 2
    use_controller_credentials(cluster).run("disk", "accept-salvage", disks[0]["id"])
    assert [row["state"] for row in cluster.run_json("snapshot", "list")] == ["damaged"] * 2


def test_refused_import_of_a_provisioner_stores_no_command(start_cluster, tmp_path):
    cluster = start_cluster(tls=True, servers=3, racks=3)
    tenant = issue_certificate(cluster, "provisioner", "acme", "--prefix", "acme-",
                               "--quota", "8MiB")
    image = tmp_path / "scans.img"
    image.write_bytes(b"x" * MIB)
    assert_refused(tenant, "volume", "import", image, "acme-scans")
    assert cluster.run_json("volume", "list") == []


def test_printed_import_command_quotes_its_path_and_keeps_its_options(start_cluster, tmp_path):
    cluster = start_cluster(servers=3, racks=3)
    image = tmp_path / "it's $(touch marker).img"
    os.mkfifo(image)
    environment = os.environ | {"EVAC_CLUSTER": str(cluster.path),
                                "PATH": f"{EVAC_BINARY.parent}:{os.environ['PATH']}"}
    command = [EVAC_BINARY, "volume", "import", image, "scans", "--size", "8MiB", "--shared"]
    with subprocess.Popen(command, env=environment) as importer, image.open("wb", 0) as pipe:
        pipe.write(b"x" * 4 * MIB)
        wait_until(lambda: cluster.run_json("volume", "list"), "the partial volume")
        importer.kill()
    image.unlink()
    image.write_bytes(b"x" * 4 * MIB)
    printed = re.search("`(evac volume import .*)`", cluster.run("volume", "show", "scans").stdout)
    subprocess.run(printed[1], shell=True, cwd=tmp_path, env=environment, check=True)
    assert not (tmp_path / "marker").exists()
    volume = cluster.run_json("volume", "list")[0]
    assert (volume["size_bytes"], volume["shared"]) == (8 * MIB, True)
