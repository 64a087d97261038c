#!/usr/bin/env -S PYTHONPATH=.:${PYTHONPATH} /usr/bin/python3
"""Measures what the library's connection limit costs, with TLS and uniform traffic to 60 servers
of three shards; see docs/guide/library.md."""

import argparse
import resource
from dataclasses import replace

from harness.testbed import (Runs, Testbed, add_testbed_arguments, make_testbed, open_empty_cluster,
                             prefill_volumes, print_runs)
from compare import make_evac_target
from fio_load import run_fio

SERVER_COUNT = 60
# By the connections that RLIMIT_NOFILE allows.
DESCRIPTOR_LIMITS = {"per_shard": 1024, "per_server": 108, "for_5_of_6_servers": 87}
# The ramp excludes the first handshakes.
UNIFORM_MIX = ["--rw=randrw", "--rwmixread=76", "--ramp_time=2"]
# One hospital's share of Zavora's load.
FIXED_RATE = [*UNIFORM_MIX, "--rate_iops=280,90", "--rate_process=poisson"]


def run_comparison(run_count: int, testbed: Testbed) -> Runs:
    with open_empty_cluster(testbed, "tmpfs", servers=SERVER_COUNT, threads=3, tls=True,
                            extent_size="512KiB") as cluster:
        prefill_volumes(cluster, 1, testbed.volume_mib)
        target = make_evac_target(cluster, testbed)
        _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
        for _ in range(run_count):
            for name, limit in DESCRIPTOR_LIMITS.items():
                resource.setrlimit(resource.RLIMIT_NOFILE, (limit, hard_limit))
                for load, options, queue_depth in (("saturated", UNIFORM_MIX, testbed.queue_depth),
                                                   ("fixed_rate", FIXED_RATE, 1)):
                    figures = run_fio(target, options, 1, queue_depth, testbed.seconds)
                    del figures["cpu_us"]
                    yield f"{load}.{name}", figures


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--runs", type=int, default=3, help="default: %(default)s")
    add_testbed_arguments(parser)
    parser.set_defaults(server_mib=192, volume_mib=256)
    arguments = parser.parse_args()
    print_runs(run_comparison(arguments.runs, replace(make_testbed(arguments), disks_per_server=3)))


if __name__ == "__main__":
    main()
