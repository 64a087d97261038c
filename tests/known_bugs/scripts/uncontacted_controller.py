"""A health check must name a controller that one storage server never contacts."""

import os
import time

from recovery_harness import Cluster, IS_CONTROL, run_scenario


def check_uncontacted_controller():
    with Cluster(servers=4) as cluster:
        cluster.create_filled_volume("scans", 64, 1)
        path = os.path.join(cluster.directory, "storage-0", "config.toml")
        with open(path) as file:
            text = file.read()
        with open(path, "w") as file:
            file.write(
                text if IS_CONTROL else text.replace(f', "127.0.0.1:{cluster.base_port + 12}"', "")
            )
        cluster.restart_processes("storage-0")
        cluster.restart_processes("controller-2")
        time.sleep(20)
        statuses = [cluster.get_status() for _ in range(12)]
        is_named = any("controller-2" in str(status.get("checks")) for status in statuses)
        summaries = {
            (
                status.get("health"),
                status.get("min_copies"),
                *(check["code"] for check in status.get("checks", [])),
            )
            for status in statuses
        }
        wait_status = cluster.run_and_log("status", "--wait", "--timeout", "10s").returncode
        return (
            is_named != IS_CONTROL,
            f"is_named={is_named} statuses={summaries} wait_status={wait_status}",
        )


run_scenario(check_uncontacted_controller)
