"""Gaps in prefixes, revocations and the encryption of the map.

Usage: known_access_limits.py MODE [--control]
  overlapping-prefix  Control: the prefix ends with a separator
  false-serial        Control: etcd keeps running
  restored-controller Control: the server that starts knows the revocation
  emptied-etcd        Control: the members have their present credentials
  plaintext-map       Control: the cluster is created by this release
"""

import glob
import os
import shutil
import signal
import subprocess
import sys
import time

import nbd

import tls_cluster
from fault_cluster import IS_CONTROL, MIB, log_message, run_case, wait_until
from rpc_client import RpcConnection, encode_value

DATA = b"patient-" * (MIB // 8)
ETCD_NAMES = [f"etcd-{index}" for index in range(3)]
CONTROLLER_NAMES = [f"controller-{index}" for index in range(3)]


def can_read(cluster, name, identity):
    try:
        return cluster.read_volume(name, MIB, identity=identity) == DATA
    except nbd.Error as error:
        log_message(error)
        return False


def create_filled_volume(cluster, name):
    cluster.run_command("volume", "create", name, "--size", "1MiB")
    cluster.write_volume(name, DATA)


def start_processes(cluster, names):
    """Starts the processes together, because some wait for the others."""
    commands = [subprocess.Popen(cluster.make_command("cluster", "start", name),
                                 stdout=subprocess.PIPE, stderr=subprocess.PIPE) for name in names]
    for command in commands:
        command.communicate()


def restore_directories(cluster, image_directory, names):
    for name in names:
        shutil.rmtree(f"{cluster.directory}/{name}")
        shutil.copytree(f"{image_directory}/{name}", f"{cluster.directory}/{name}")


def test_overlapping_prefix():
    with tls_cluster.Cluster() as cluster:
        prefix = "acme-" if IS_CONTROL else "acme"
        for arguments in (("provisioner", "acme2", "--prefix", "acme2-", "--quota", "8MiB"),
                          ("provisioner", "acme", "--prefix", prefix, "--quota", "8MiB"),
                          ("client", "acme-host", "--prefix", prefix)):
            if cluster.log_command("certificates", "issue", *arguments).returncode != 0:
                return True, "the overlapping prefix is refused"
        create_filled_volume(cluster, "acme2-scans")
        is_read = can_read(cluster, "acme2-scans", "acme-host")
        is_deleted = cluster.log_command("volume", "delete", "acme2-scans",
                                         identity="acme").returncode == 0
        return not (is_read or is_deleted), (f"prefix={prefix} on acme2-scans: is_read={is_read} "
                                             f"is_deleted={is_deleted}")


def test_false_serial():
    with tls_cluster.Cluster() as cluster:
        create_filled_volume(cluster, "scans")
        serial = next(
            certificate["serial"]
            for certificate in cluster.get_json("certificates", "list")
            if certificate["name"] == "operator"
        )
        if not IS_CONTROL:
            cluster.signal_processes(ETCD_NAMES, signal.SIGSTOP)
            time.sleep(8)
        try:
            # WatchRevocationsRequest, with a digest and the tagged field `serials`.
            for port in range(cluster.base_port + 10, cluster.base_port + 13):
                log_message(RpcConnection(cluster, port, "storage-0").call_method(
                    160, 1, 0, 0, 2, encode_value([serial]).decode("latin-1"))[0])
        finally:
            cluster.signal_processes(ETCD_NAMES, signal.SIGCONT)
        time.sleep(10)
        result = cluster.log_command("volume", "list")
        return result.returncode == 0, ("after a storage certificate has named the operator's "
                                        f"serial, `volume list` exits with {result.returncode}")


def test_restored_controller():
    with tls_cluster.Cluster(servers=5) as cluster:
        create_filled_volume(cluster, "scans")
        cluster.issue_certificate("operator", "former")
        cluster.run_command("cluster", "down")
        image_directory = f"{cluster.root}/image"
        shutil.copytree(cluster.directory, image_directory, ignore=shutil.ignore_patterns("*.img"))
        cluster.run_command("cluster", "up")
        cluster.signal_processes(["storage-0"])
        cluster.log_command("certificates", "revoke", "former")
        assert cluster.run_command("audit", identity="former", check=False).returncode != 0
        cluster.run_command("cluster", "down")
        names = ETCD_NAMES + CONTROLLER_NAMES
        restore_directories(cluster, image_directory,
                            names + [f"certificates/{name}" for name in names + ["storage-0"]])
        start_processes(cluster, names + ["storage-1" if IS_CONTROL else "storage-0"])
        time.sleep(8)
        result = cluster.log_command("volume", "limit", "scans", "--iops", 1, identity="former")
        listing = cluster.log_command("audit", identity="former")
        is_served = result.returncode == 0 or listing.returncode == 0
        return not is_served, (f"the revoked operator gets exit status {result.returncode} for "
                               f"`volume limit`, and {listing.returncode} for `audit`")


def test_emptied_etcd():
    with tls_cluster.Cluster() as cluster:
        image_directory = f"{cluster.root}/image"
        shutil.copytree(f"{cluster.directory}/certificates", f"{image_directory}/certificates")
        cluster.run_command("certificates", "revoke", "controller-2", "--force")
        credentials = f"{image_directory}/certificates/controller-2/etcd"

        def can_write_key():
            return (
                subprocess.run(
                    [
                        "etcdctl",
                        f"--endpoints=https://127.0.0.1:{cluster.base_port}",
                        f"--cacert={credentials}/ca-cert.pem",
                        f"--cert={credentials}/client-cert.pem",
                        f"--key={credentials}/client-key.pem",
                        "--command-timeout=2s",
                        "put",
                        "probe",
                        "1",
                    ],
                    capture_output=True,
                ).returncode
                == 0
            )

        time.sleep(2)
        assert not can_write_key()
        cluster.run_command("cluster", "down")
        for name in ETCD_NAMES:
            shutil.rmtree(f"{cluster.directory}/{name}/data")
        if not IS_CONTROL:
            # On separate machines, `certificates revoke` does not rewrite installed credentials.
            restore_directories(cluster, image_directory,
                                [f"certificates/{name}" for name in ETCD_NAMES])
        start_processes(cluster, ETCD_NAMES)
        is_written = wait_until(can_write_key, 15)
        return not is_written, f"the revoked controller at emptied etcd: is_written={is_written}"


def test_plaintext_map():
    binary = tls_cluster.EVAC_BINARY
    if not IS_CONTROL:
        tls_cluster.EVAC_BINARY = os.path.abspath("build-previous/evac")
    with tls_cluster.Cluster() as cluster:
        cluster.run_command("volume", "create", "scans", "--size", "1MiB")
        cluster.run_command("cluster", "down")
        tls_cluster.EVAC_BINARY = binary
        cluster.log_command("cluster", "up")
        cluster.log_command("upgrade", "finish")
        cluster.run_command("volume", "create", "oncology-scans", "--size", "1MiB")
        wait_until(lambda: cluster.get_json("status")["health"] == "ok", 20)
        codes = [check["code"] for check in cluster.get_json("status")["checks"]]
        file_count = sum(b"oncology-scans" in open(path, "rb").read()
                         for path in glob.glob(f"{cluster.directory}/etcd-*/data/member/*/*"))
        return file_count == 0, (f"the name of a volume created after `upgrade finish` is in "
                                 f"{file_count} files of etcd; the health checks are {codes}")


MODES = {"overlapping-prefix": test_overlapping_prefix, "false-serial": test_false_serial,
         "restored-controller": test_restored_controller, "emptied-etcd": test_emptied_etcd,
         "plaintext-map": test_plaintext_map}

run_case(lambda: MODES[sys.argv[1]]())
