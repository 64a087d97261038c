"""Six policies of 1 s that lock 200 snapshots each are accepted, and then fail at 256 snapshots.

The control sets one policy.
"""

from local_cluster import poll_until, run_script, start_cluster


def run_scenario(arguments):
    with start_cluster(disk_size="64MiB") as cluster:
        cluster.run("volume", "create", "scans", "--size", "2MiB")
        results = [cluster.run("snapshot", "policy", "set", "scans", f"policy-{index}", "--every",
                               "1s", "--keep", "200s", "--lock", "200s", check=False)
                   for index in range(1 if arguments.control else 6)]
        if any(result.returncode != 0 or result.stderr for result in results):
            return False, "a policy was refused or got a warning"
        errors = poll_until(lambda: [row["last_error"] for row in cluster.run_json(
            "snapshot", "policy", "list", "scans") if row["last_error"]], 100, 1)
        return bool(errors), f"{len(results)} policies were accepted without a warning; {errors=}"


run_script(run_scenario)
