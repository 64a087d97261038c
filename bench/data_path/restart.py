#!/usr/bin/env -S PYTHONPATH=.:${PYTHONPATH} /usr/bin/python3
"""Measures a storage server's memory and restart time at several sizes; see
docs/reference/performance.md."""

import argparse
import os
import re
import signal
import time
from dataclasses import replace
from pathlib import Path

from harness.cluster import BLOCK_SIZE, MIB
from harness.polling import wait_until
from harness.testbed import (Testbed, add_testbed_arguments, make_testbed, open_empty_cluster,
                             prefill_volumes, print_figures)


def read_anonymous_kib(pid: int) -> int:
    status = Path(f"/proc/{pid}/status").read_text()
    return int(re.findall(r"RssAnon:\s*(\d+)", status)[0])


def measure_restart(testbed: Testbed, medium: str, data_mib: int) -> None:
    """Each of three servers stores `data_mib`. One is killed and timed until it serves I/O."""
    testbed = replace(testbed, server_mib=data_mib * 5 // 4)
    with open_empty_cluster(testbed, medium, servers=3, extent_size="256MiB") as cluster:
        prefill_volumes(cluster, testbed.volume_count, data_mib // testbed.volume_count)
        name = next(name for name in cluster.get_processes_by_name() if name.startswith("storage"))
        os.kill(cluster.get_process(name)["pid"], signal.SIGKILL)
        wait_until(lambda: cluster.get_process(name)["pid"] is None, f"the exit of {name}")
        start_time = time.monotonic()
        cluster.run("cluster", "up")
        restart_seconds = time.monotonic() - start_time
        cluster.wait_until_replicated()
        print_figures(f"{medium}.restart", blocks=data_mib * MIB // BLOCK_SIZE,
                      seconds=restart_seconds,
                      memory_kib=read_anonymous_kib(cluster.get_process(name)["pid"]))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_testbed_arguments(parser)
    parser.add_argument("medium", choices=["tmpfs", "disk"])
    parser.add_argument("data_mib", type=int, nargs="+", help="data per server, at least 2048")
    arguments = parser.parse_args()
    for data_mib in arguments.data_mib:
        measure_restart(make_testbed(arguments), arguments.medium, data_mib)


if __name__ == "__main__":
    main()
