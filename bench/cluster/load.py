#!/usr/bin/env -S PYTHONPATH=.:${PYTHONPATH} /usr/bin/python3
"""Runs one phase of one machine's load, with `evac bench` on that machine's own thin volumes.

create   creates the volumes
fill     writes the extents that the storm will move
prefill  writes the working set, which is spread over all extents
mixed    sends open-loop requests to the working set, until SIGTERM or --duration
verify   reads the working set, and one MiB in 17 of the filled extents

The exit status is 1 after a failed request or a wrong read.
"""

import argparse
import json
import os
import sys
from pathlib import Path

from common import READ_SHARE, get_cluster, is_flagged
from harness.cluster import BLOCK_SIZE, GIB, MIB, JsonObject

PHASES = ("create", "fill", "prefill", "mixed", "verify")
# A prime, so that the working set covers all extents of a stripe group.
WORKING_SET_STRIDE = 257 * BLOCK_SIZE
VERIFICATION_STRIDE = 17
# The stripe unit. Writes of this size bypass the write log, which paces destaging.
FILL_REQUEST_SIZE = MIB


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("phase", choices=PHASES)
    add("--index", type=int, required=True, help="unique among the load generators")
    add("--output-directory", type=Path, required=True, help="for the reports")
    add("--state-directory", type=Path, required=True, help="for bench.pid and bench's state")
    add("--rate", type=int, default=550, help="operations a second; the reference is 550 a server")
    add("--volume-count", type=int, default=2, help="of this machine")
    add("--volume-gib", type=int, default=40, help="size of each; a multiple of 16 extents")
    add("--storm-index", type=int, default=0, help="as for storm.py")
    add("--thread-count", type=int, default=1, help="of the load generator")
    add("--duration", type=int, default=900, help="seconds of the phase mixed")
    return parser.parse_args()


def list_own_volumes(arguments: argparse.Namespace) -> list[str]:
    return [f"load{arguments.index}-{index}" for index in range(arguments.volume_count)]


def list_flagged_ranges(name: str, storm_index: int) -> list[JsonObject]:
    """Returns one strided range for each extent that has a copy on a disk of the storm."""
    volume = get_cluster().run_json("volume", "show", name)
    extents = get_cluster().run_json("volume", "extents", name)
    assert volume["stripe_unit_bytes"] == FILL_REQUEST_SIZE, volume
    width, extent_size = volume["stripe_width"], volume["size_bytes"] // len(extents)
    return [
        {
            "offset": (index - index % width) * extent_size + index % width * FILL_REQUEST_SIZE,
            "length": (extent_size - FILL_REQUEST_SIZE) * width + FILL_REQUEST_SIZE,
            "stride": width * FILL_REQUEST_SIZE,
        }
        for index, extent in enumerate(extents)
        if any(is_flagged(disk, storm_index) for disk in extent["disks"])
    ]


def make_bench_arguments(
    arguments: argparse.Namespace, volumes: dict[str, list[JsonObject]], *flags: str
) -> list[str]:
    path = arguments.state_directory / "ranges.json"
    path.write_text(json.dumps({"format": "evac-bench-ranges-1", "volumes": volumes}))
    return [
        "bench", "--quiet", "--json", "--interval=2s", f"--ranges={path}", *flags,
        f"--threads={arguments.thread_count}", "--volume", *volumes,
    ]


def run_bench(
    arguments: argparse.Namespace, name: str, volumes: dict[str, list[JsonObject]], *flags: str
) -> bool:
    """Prints a summary instead of a report."""
    if not volumes:
        return True
    result = get_cluster().run(
        *make_bench_arguments(arguments, volumes, *flags), expected_status=None
    )
    report = json.loads(result.stdout) if result.stdout else {"messages": [result.stderr]}
    keys = ("duration_seconds", "bytes_per_second", "errors", "wrong_reads", "longest_stall_ms")
    print(name, *(f"{key}={report[key]:.0f}" for key in keys if key in report), *report["messages"])
    return result.returncode == 0


def run_phase() -> bool:
    arguments = parse_arguments()
    names = list_own_volumes(arguments)
    working_set = dict.fromkeys(
        names, [{"offset": 0, "length": arguments.volume_gib * GIB, "stride": WORKING_SET_STRIDE}]
    )
    state_flag = f"--state={arguments.state_directory}/bench.state"
    filled_path = arguments.state_directory / "filled.json"
    if arguments.phase == "create":
        for name in names:
            get_cluster().run("volume", "create", name, f"--size={arguments.volume_gib}GiB")
        return True
    if arguments.phase == "fill":
        volumes = {
            name: ranges for name in names
            if (ranges := list_flagged_ranges(name, arguments.storm_index))
        }
        filled_path.write_text(json.dumps(volumes))
        return run_bench(
            arguments, "fill", volumes, "--mode=prefill", "--scatter", "--queue-depth=4",
            f"--request-size={FILL_REQUEST_SIZE}",
        )
    if arguments.phase == "prefill":
        return run_bench(arguments, "prefill", working_set, "--mode=prefill", state_flag)
    if arguments.phase == "mixed":
        command = make_bench_arguments(
            arguments, working_set, state_flag, f"--rate={arguments.rate}", "--zipf-exponent=0.8",
            f"--duration={arguments.duration}s", f"--read-share={READ_SHARE}",
        )
        (arguments.state_directory / "bench.pid").write_text(str(os.getpid()))
        with (arguments.output_directory / "mixed.json").open("w") as report:
            os.dup2(report.fileno(), sys.stdout.fileno())
        os.execvp("evac", ["evac", *command])
    samples = {
        name: [item | {"stride": VERIFICATION_STRIDE * item["stride"]} for item in ranges]
        for name, ranges in json.loads(filled_path.read_text()).items()
    }
    return all([
        run_bench(arguments, "working-set", working_set, "--mode=verify", state_flag),
        run_bench(arguments, "filled", samples, "--mode=verify", "--prefilled",
                  f"--request-size={FILL_REQUEST_SIZE}", "--queue-depth=2"),
    ])


if __name__ == "__main__":
    sys.exit(0 if run_phase() else 1)
