"""A program of 0.1 must be able to delete a volume until the cluster switches its format.

Trigger: the controllers have been upgraded. With --control, they have not.
"""


from recovery_harness import CONTROLLER_NAMES, Cluster, IS_CONTROL, PREVIOUS_BINARY, run_scenario


def check_deletion():
    with Cluster(binary=PREVIOUS_BINARY, servers=3) as cluster:
        cluster.run_command("volume", "create", "scans", "--size", "1MiB")
        for name in [] if IS_CONTROL else CONTROLLER_NAMES:
            cluster.upgrade_process(name)
        result = cluster.run_command("volume", "delete", "scans", check=False)
        return (
            result.returncode == 0,
            f"delete_status={result.returncode} error='{result.stderr.strip()}'",
        )


run_scenario(check_deletion)
