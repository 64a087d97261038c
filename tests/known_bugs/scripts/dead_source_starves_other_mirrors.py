"""B mirrors 96 volumes of A and one of C. A stops responding, and B no longer pulls from C.

--control: A keeps responding.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from local_cluster import poll_until, run_testbed_script, wait_until

MIRROR_COUNT = 96
# The guide promises a poll every 2 s.
PULL_TIMEOUT = 25


def run_test(testbed, arguments):
    lost_source, secondary, healthy_source = (
        testbed.start_site(disk_size="128MiB") for _ in range(3)
    )

    def start_mirror(source, name):
        source.run("volume", "create", name, "--size", "1MiB")
        source.run("snapshot", "create", f"{name}/first")
        secondary.run("mirror", "start", name, "--from", source.directory / "client.toml")

    list(
        ThreadPoolExecutor(4).map(
            lambda index: start_mirror(lost_source, f"a-{index}"), range(MIRROR_COUNT)
        )
    )
    start_mirror(healthy_source, "scans")
    wait_until(
        lambda: all(row["last_snapshot"] for row in secondary.run_json("mirror", "status")),
        "first pulls",
    )
    if not arguments.control:
        lost_source.signal_processes(signal_number=signal.SIGSTOP)
    time.sleep(5)
    delays = []
    for name in ("second", "third"):
        healthy_source.run("snapshot", "create", f"scans/{name}")
        start_time = time.monotonic()
        poll_until(lambda: secondary.has_pulled("scans", name), 75, 0.3)
        delays.append(round(time.monotonic() - start_time, 1))
    status = secondary.get_mirror_status("scans")
    return (
        max(delays) > PULL_TIMEOUT,
        (
            f"two empty snapshots of the healthy source were awaited for {delays} s (at most 75); "
            f"last_snapshot={status['last_snapshot']} state={status['state']} "
            f"last_error={status['last_error']}"
        ),
    )


run_testbed_script(run_test)
