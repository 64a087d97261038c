#!/usr/bin/env -S PYTHONPATH=.:${PYTHONPATH} /usr/bin/python3
"""Measures several builds alternately on tmpfs with `evac bench`; see
docs/reference/performance.md."""

import argparse
import contextlib
import os
from dataclasses import replace
from pathlib import Path

from harness.programs import run_program
from harness.testbed import (PORT_STEP, Runs, Testbed, add_testbed_arguments, make_testbed,
                             open_empty_cluster, prefill_volumes, print_runs, run_load)


def run_comparison(arguments: argparse.Namespace, testbed: Testbed) -> Runs:
    load_flags = {"rate": arguments.rate} if arguments.rate else {}
    with contextlib.ExitStack() as stack:
        clusters = {}
        for index, binary in enumerate(arguments.binaries):
            variant = replace(testbed, binary=binary.resolve(),
                              base_port=testbed.base_port + index * PORT_STEP)
            flags = {"tls": True} if arguments.tls else {}
            # A version without the option does not encrypt its disks.
            usage = run_program(variant.binary, "cluster", "up", "--help").stdout
            if arguments.plaintext_disks and "--plaintext-disks" in usage:
                flags["plaintext_disks"] = True
            clusters[binary] = stack.enter_context(open_empty_cluster(variant, "tmpfs", **flags))
            prefill_volumes(clusters[binary], testbed.volume_count, testbed.volume_mib,
                            request_size=arguments.request_size)
        for _ in range(arguments.runs):
            for via in arguments.via:
                for binary, cluster in clusters.items():
                    report = run_load(cluster, testbed, via=via, read_share=arguments.read_share,
                                      request_size=arguments.request_size, **load_flags)
                    cpu_us = report["cpu_us_per_operation"]
                    yield f"{via}.{binary}", {
                        "ops": report["operations_per_second"],
                        **{f"{role}_us": cpu_us[role]
                           for role in ("total", "bench", "gateway", "storage")},
                        **{f"{kind}_{quantile}_us": 1000 * report[f"{kind}s"][f"{quantile}_ms"]
                           for kind in ("read", "write") for quantile in ("p50", "p99")}}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binaries", nargs="+", type=Path, help="the evac of each build")
    parser.add_argument("--via", nargs="+", choices=["library", "nbd"], default=["library", "nbd"])
    parser.add_argument("--tls", action="store_true")
    parser.add_argument("--plaintext-disks", action="store_true")
    parser.add_argument("--request-size", default="64KiB", help="default: %(default)s")
    parser.add_argument("--read-share", type=float, default=0.76, help="default: %(default)s")
    parser.add_argument("--rate", type=int, help="operations a second, for an open-loop latency")
    parser.add_argument("--runs", type=int, default=3, help="default: %(default)s")
    add_testbed_arguments(parser)
    arguments = parser.parse_args()
    # Version 0.1 would bypass TCP within one host.
    os.environ["EVAC_SHARED_MEMORY"] = "0"
    print_runs(run_comparison(arguments, make_testbed(arguments)))


if __name__ == "__main__":
    main()
