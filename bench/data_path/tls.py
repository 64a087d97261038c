#!/usr/bin/env -S PYTHONPATH=.:${PYTHONPATH} /usr/bin/python3
"""Measures the data path alternately without and with TLS; see docs/security.md."""

import argparse

from measure import measure_depth_one, measure_throughput
from harness.testbed import add_testbed_arguments, make_testbed, open_empty_cluster, prefill_volumes


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_testbed_arguments(parser)
    parser.add_argument("--repeats", type=int, default=3, help="default: %(default)s")
    arguments = parser.parse_args()
    testbed = make_testbed(arguments)
    for _ in range(arguments.repeats):
        for name, uses_tls in (("plain", False), ("tls", True)):
            with open_empty_cluster(testbed, "tmpfs", tls=uses_tls) as cluster:
                prefill_volumes(cluster, testbed.volume_count, testbed.volume_mib)
                measure_throughput(f"{name}.library", cluster, testbed)
                measure_depth_one(f"{name}.depth1", cluster, testbed)
                measure_throughput(f"{name}.nbd", cluster, testbed, via="nbd")


if __name__ == "__main__":
    main()
