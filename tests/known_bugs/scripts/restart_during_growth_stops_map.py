"""One of three etcd members restarts just after a fourth has added itself, and the map stays down.

All machines then run and have their data, but the launchers wait for `force-start`. The control
restarts the member after the fourth has begun to serve.
"""

import time

from etcd_members import start_etcd
from local_cluster import run_script


def run_scenario(arguments):
    with start_etcd(3) as members:
        members.put_value(0, 1)
        for index in range(5):
            members.write_configuration(index, 5)
        members.start_members(3)
        deadline = time.monotonic() + 30
        while members.count_voters(0) != 4 and time.monotonic() < deadline:
            time.sleep(0.02)
        if arguments.control:
            members.wait_for_members([3], 30)
        members.kill_members(1)
        time.sleep(2)
        is_serving = members.wait_for_members(range(5), 60, any)
        members.print_launcher_logs()
        return not is_serving, f"is_serving={is_serving} 60 s after the start of all five machines"


run_script(run_scenario)
