"""What the system disk of a machine that runs only etcd reveals, and the keys that prevent it."""

import json
import shutil

import pytest

from harness.polling import wait_until
from upgrade_steps import use_previous_release


class PlaintextName(Exception):
    pass


def start_small_cluster(start_cluster):
    return start_cluster(servers=3, disks_per_server=1, racks=3, gateways=0, tls=True)


def is_in_etcd_log(cluster, name):
    paths = list(cluster.directory.glob("etcd-*/**/*.wal"))
    assert paths
    return any(name.encode() in path.read_bytes() for path in paths)


def test_data_directory_of_etcd_shows_no_volume_name(start_cluster):
    cluster = start_small_cluster(start_cluster)
    cluster.run("volume", "create", "oncology-scans", "--size", "1MiB")
    cluster.run("volume", "rename", "oncology-scans", "cardiology-scans")
    cluster.run("volume", "delete", "cardiology-scans")
    assert is_in_etcd_log(cluster, "released_names/")
    assert not is_in_etcd_log(cluster, "ology-scans")


def restart_cluster(cluster):
    cluster.stop_all()
    cluster.start_all()


def list_volume_names(cluster):
    return {volume["name"] for volume in cluster.run_json("volume", "list")}


def start_cluster_of_0_3(start_cluster):
    with use_previous_release():
        cluster = start_small_cluster(start_cluster)
        cluster.run("volume", "create", "scans", "--size", "1MiB")
        cluster.stop_all()
    return cluster


@pytest.mark.xfail(raises=PlaintextName, strict=True, reason="only the operator can install a key")
def test_upgrade_without_the_certificate_directory_encrypts_the_map(start_cluster):
    cluster = start_cluster_of_0_3(start_cluster)
    # Like systemd on the machines of a fleet, this adds nothing to existing credentials.
    for name in (*cluster.list_process_names("etcd"), "controller-0"):
        cluster.start_process(name)
    cluster.start_all()
    cluster.run("upgrade", "finish")
    cluster.run("volume", "create", "oncology-scans", "--size", "1MiB")
    if is_in_etcd_log(cluster, "oncology-scans"):
        raise PlaintextName


def test_restart_introduces_the_key_of_a_cluster_of_0_3(start_cluster):
    cluster = start_cluster_of_0_3(start_cluster)
    cluster.start_all()
    cluster.run("upgrade", "finish")
    cluster.run("volume", "create", "oncology-scans", "--size", "1MiB")
    assert not is_in_etcd_log(cluster, "oncology-scans")
    # A crash during the installation leaves this.
    cluster.stop_all()
    (cluster.directory / "certificates" / "controller-1" / "etcd" / "map-keys").unlink()
    cluster.start_all()
    cluster.kill_processes("controller-0", "controller-2")
    assert list_volume_names(cluster) == {"scans", "oncology-scans"}


def test_rotations_introduce_and_replace_the_key(start_cluster):
    cluster = start_small_cluster(start_cluster)
    # This yields the certificate directory and the plaintext map of an earlier release.
    cluster.stop_all()
    for path in list(cluster.directory.glob("certificates/**/map-keys")):
        path.unlink()
    for path in cluster.directory.glob("etcd-*/*"):
        if path.is_dir():
            shutil.rmtree(path)
    # Outside a rotation, `cluster up` would add a key.
    cluster.run("certificates", "rotate", "trust", "--force")
    cluster.run("cluster", "up", expected_status=1)
    cluster.run("map", "reconcile")
    cluster.start_all()
    names = set()
    for index, step in enumerate(["trust", "reissue", "retire"] * 2):
        if index > 0:
            cluster.run("certificates", "rotate", step, "--force")
        restart_cluster(cluster)
        names.add(name := f"created-in-step-{index}")
        cluster.run("volume", "create", name, "--size", "1MiB")
        assert is_in_etcd_log(cluster, name) == (index == 0)
        status = json.loads(cluster.run("status", "--json", expected_status=None).stdout)
        assert any(check["code"] == "plaintext_map" for check in status["checks"]) == (index == 0)
        assert list_volume_names(cluster) == names


def test_rotation_keeps_a_key_that_only_the_controllers_have(start_cluster):
    cluster = start_small_cluster(start_cluster)
    cluster.run("volume", "create", "scans", "--size", "1MiB")
    # A rotation by release 0.3 does this after an abandoned upgrade.
    (cluster.directory / "certificates" / "authority" / "map-keys").unlink()
    paths = list(cluster.directory.glob("certificates/controller-*/etcd/map-keys"))
    key = paths[0].read_text().split()[1]
    for step in ("trust", "reissue", "retire"):
        cluster.run("certificates", "rotate", step, "--force")
        assert all(key in path.read_text() for path in paths)
    restart_cluster(cluster)
    assert list_volume_names(cluster) == {"scans"}


def test_controller_without_the_key_says_so_and_changes_nothing(start_cluster):
    cluster = start_small_cluster(start_cluster)
    cluster.run("volume", "create", "scans", "--size", "1MiB")
    name, *others = cluster.list_process_names("controller")
    cluster.kill_processes(name, *others)
    path = cluster.directory / "certificates" / name / "etcd" / "map-keys"
    former_keys = path.read_text()
    path.write_text(f"encrypt {'0' * 64}\n")
    cluster.start_process(name)
    wait_until(lambda: "map-keys" in "".join(cluster.read_logs().values()), "the logged error")
    assert "the file map-keys" in cluster.run("status", expected_status=1).stderr
    cluster.kill_processes(name)
    path.write_text(path.read_text() + former_keys)
    cluster.start_process(name)
    assert list_volume_names(cluster) == {"scans"}
