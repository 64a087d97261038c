"""An operator's second `snapshot release` within a minute is missing from the audit log.

The control uses another hold name for the second pair of commands.
"""

import time

from fault_cluster import IS_CONTROL, run_case
from tls_cluster import Cluster


def test_hold_records():
    with Cluster() as cluster:
        cluster.run_command("volume", "create", "scans", "--size", "1MiB")
        cluster.run_command("snapshot", "create", "scans/monday")
        if time.time() % 60 > 50:
            time.sleep(11)
        commands = [(action, hold) for hold in ("lawsuit", "inquiry" if IS_CONTROL else "lawsuit")
                    for action in ("hold", "release")]
        for action, hold in commands:
            cluster.run_command("snapshot", action, "scans/monday", hold)
            time.sleep(1)
        actions = [record["action"].split()[1] for record in cluster.get_json("audit")
                   if record["action"] in ("snapshot hold", "snapshot release")]
        expected_actions = [action for action, _ in commands]
        return actions == expected_actions, (f"the operator ran {expected_actions}, and the audit "
                                             f"log has {actions}")


run_case(test_hold_records)
