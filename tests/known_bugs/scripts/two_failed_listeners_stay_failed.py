"""Two of three etcd members briefly lack descriptors, and neither listener is ever restarted.

The third member then restarts, and cannot rejoin. The control affects only one member.
"""

import resource
import socket
import time

from local_cluster import run_script, start_cluster


def run_scenario(arguments):
    with start_cluster(servers=4, disk_size="128MiB") as cluster:
        time.sleep(4)
        members = cluster.list_processes("etcd")
        for member in members[:1 if arguments.control else 2]:
            limits = resource.prlimit(member["pid"], resource.RLIMIT_NOFILE)
            resource.prlimit(member["pid"], resource.RLIMIT_NOFILE, (3, limits[1]))
            client_port = int(member["address"].rpartition(":")[2])
            for port in client_port, client_port + 1:
                with socket.create_connection(("127.0.0.1", port)):
                    time.sleep(0.1)
            resource.prlimit(member["pid"], resource.RLIMIT_NOFILE, limits)

        def restart_exited_members(duration):
            for _ in range(duration):
                cluster.start_processes_except()
                time.sleep(1)
        restart_exited_members(45)
        status = cluster.get_status()
        codes = [check["code"] for check in status["checks"]]
        join_count = cluster.read_log("etcd-2").count("starting etcd")
        cluster.kill_processes("etcd-2")
        restart_exited_members(30)
        has_rejoined = cluster.read_log("etcd-2").count("starting etcd") > join_count
        return (
            not has_rejoined,
            (
                f"after 45 s health={status['health']} checks={codes}; 30 s after "
                f"its restart, the third member has_rejoined={has_rejoined}"
            ),
        )


run_script(run_scenario)
