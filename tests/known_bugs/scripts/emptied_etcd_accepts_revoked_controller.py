"""Emptied etcd members with their former credentials accept a revoked controller.

In the control, the members have their present credentials.
"""

import shutil
import subprocess
import time

import tls_cluster
from fault_cluster import IS_CONTROL, run_case, wait_until

ETCD_NAMES = [f"etcd-{index}" for index in range(3)]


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


run_case(test_emptied_etcd)
