#!/usr/bin/env -S PYTHONPATH=.:${PYTHONPATH} /usr/bin/python3
"""Runs one phase of the load of one client machine, which also runs a gateway.

`evac bench` drives the machine's volumes through the library. Beside it, tests/history records the
operations on one more volume through the gateway. The exit status is 1 if any check fails.
SIGTERM ends a phase with its reports.

The volumes are thin, with extents of 1 GiB. `create` creates them, `fill` writes the extents that
storm.py will move, and `prefill` writes the clients' working set, which is spread over all extents.
Storage servers can take part in `fill`, which needs no gateway.
"""

import argparse
import gzip
import json
import signal
import subprocess
import sys
from pathlib import Path

from common import LOST_SERVER, READ_SHARE, get_cluster, select_flagged_disks
from harness.cluster import BLOCK_SIZE, GIB, MIB, JsonObject

HISTORY_BLOCK_COUNT = 512
HISTORY_CLIENT_COUNT = 4
PHASES = ("prefill", "mixed", "verify", "overload")
# A prime, so that the working set covers all extents of a stripe group.
WORKING_SET_STRIDE = 257 * BLOCK_SIZE
FILL_REQUEST_SIZE = MIB
VOLUME_PREFIX = "load"
TESTS_DIRECTORY = Path(__file__).resolve().parents[2] / "tests"


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add = parser.add_argument
    add("phase", choices=("create", "fill", *PHASES))
    add("--index", type=int, required=True, help="among the machines that run the phase, from 0")
    add("--machine-count", type=int, default=1, help="of the phase fill")
    add("--output-directory", type=Path, required=True, help="for the reports")
    add("--state-directory", type=Path, required=True, help="for the histories and bench's state")
    add("--rate", type=int, default=1100, help="operations a second; the reference is 550 a server")
    add("--volume-count", type=int, default=4)
    add("--volume-gib", type=int, default=64)
    add("--drained-mib", type=int, default=1024, help="data of an extent on a flagged disk")
    add("--lost-mib", type=int, default=64, help="data of an extent on the lost server")
    add("--no-history", action="store_true", help="needs no gateway; the recorder lacks TLS")
    add("--thread-count", type=int, default=1)
    add("--duration", type=int, default=120, help="seconds of the phases mixed and overload")
    return parser.parse_args()


def list_own_volumes(arguments: argparse.Namespace) -> list[str]:
    return [f"{VOLUME_PREFIX}{arguments.index}-{index}" for index in range(arguments.volume_count)]


def write_ranges(path: Path, volumes: dict[str, list[JsonObject]]) -> Path:
    path.write_text(json.dumps({"format": "evac-bench-ranges-1", "volumes": volumes}))
    return path


def list_extent_ranges(name: str, mib_by_disk: dict[str, int]) -> list[JsonObject]:
    """Returns the start of each extent, as many MiB as the highest figure of its disks."""
    volume = get_cluster().run_json("volume", "show", name)
    extents = get_cluster().run_json("volume", "extents", name)
    width = volume["stripe_width"]
    assert volume["stripe_unit_bytes"] in (None, FILL_REQUEST_SIZE), volume
    assert volume["size_bytes"] == len(extents) * GIB, volume
    ranges = []
    for index, extent in enumerate(extents):
        if unit_count := max(mib_by_disk.get(disk, 0) for disk in extent["disks"]):
            ranges.append({
                "offset": (index - index % width) * GIB + index % width * FILL_REQUEST_SIZE,
                "length": ((unit_count - 1) * width + 1) * FILL_REQUEST_SIZE,
                "stride": width * FILL_REQUEST_SIZE,
            })
    return ranges


def fill_moving_extents(arguments: argparse.Namespace) -> None:
    cluster = get_cluster()
    mib_by_disk = dict.fromkeys(cluster.list_disk_ids(LOST_SERVER), arguments.lost_mib)
    mib_by_disk |= dict.fromkeys(select_flagged_disks(), arguments.drained_mib)
    names = sorted(volume["name"] for volume in cluster.run_json("volume", "list"))
    names = [name for name in names if name.startswith(VOLUME_PREFIX)]
    volumes = {
        name: ranges for name in names[arguments.index::arguments.machine_count]
        if (ranges := list_extent_ranges(name, mib_by_disk))
    }
    if volumes:
        cluster.run(
            "bench", "--quiet", "--mode=prefill", f"--request-size={FILL_REQUEST_SIZE}",
            f"--queue-depth={max(4 // len(volumes), 1)}", f"--threads={arguments.thread_count}",
            f"--ranges={write_ranges(arguments.state_directory / 'data.json', volumes)}",
            "--volume", *volumes,
        )


def start_bench(arguments: argparse.Namespace) -> subprocess.Popen[bytes]:
    phase_flags = {
        "prefill": ["--mode=prefill", "--queue-depth=8"],
        "mixed": [f"--rate={arguments.rate}"],
        "overload": ["--pattern=uniform", "--queue-depth=256"],
        "verify": ["--mode=verify", "--queue-depth=8"],
    }[arguments.phase]
    is_timed = arguments.phase in ("mixed", "overload")
    if is_timed:
        phase_flags += [f"--duration={arguments.duration}s", f"--read-share={READ_SHARE}"]
    working_set = {"offset": 0, "length": arguments.volume_gib * GIB, "stride": WORKING_SET_STRIDE}
    path = write_ranges(arguments.state_directory / "working-set.json",
                        dict.fromkeys(list_own_volumes(arguments), [working_set]))
    return subprocess.Popen([
        "evac", "bench", "--quiet", "--json", *phase_flags, f"--ranges={path}",
        f"--volume-prefix={VOLUME_PREFIX}{arguments.index}",
        f"--volume-count={arguments.volume_count}",
        f"--threads={arguments.thread_count}", f"--state={arguments.state_directory}/bench.state",
    ], stdout=subprocess.PIPE)


def collect_report(arguments: argparse.Namespace, bench: subprocess.Popen[bytes]) -> bool:
    (arguments.state_directory / "bench.pid").write_text(str(bench.pid))
    output = bench.communicate()[0]
    if output:
        path = arguments.output_directory / f"{arguments.phase}.json.gz"
        path.write_bytes(gzip.compress(output))
        report = json.loads(output)
        keys = ("duration_seconds", "bytes_per_second", "errors", "wrong_reads", "longest_stall_ms")
        print(arguments.phase, *(f"{key}={report[key]:.0f}" for key in keys), *report["messages"])
    return bench.returncode == 0


def start_recorder(arguments: argparse.Namespace) -> subprocess.Popen[bytes]:
    """The volumes of machines with an odd index are shared, which selects the other write path."""
    volume = f"history{arguments.index}"
    if arguments.phase == "prefill":
        flags = ["--shared"] if arguments.index % 2 else []
        size_flag = f"--size={HISTORY_BLOCK_COUNT * 64}KiB"
        get_cluster().run("volume", "create", volume, size_flag, *flags)
    uri = get_cluster().get_uri(volume)
    client_flag = "--reader" if arguments.phase == "verify" else "--writer"
    is_sequential = arguments.phase in ("prefill", "verify")
    return subprocess.Popen([
        sys.executable, "-m", "history.recorder", f"--block-count={HISTORY_BLOCK_COUNT}",
        f"--output={arguments.state_directory.resolve()}/{arguments.phase}.history",
        f"--first-client-id={PHASES.index(arguments.phase) * HISTORY_CLIENT_COUNT}",
        f"--seed={arguments.index}", *[client_flag, uri] * HISTORY_CLIENT_COUNT,
        *(["--pattern=sequential", "--duration=600"] if is_sequential
          else ["--rate=10", f"--duration={arguments.duration}"]),
    ], cwd=TESTS_DIRECTORY)


def check_history(arguments: argparse.Namespace) -> bool:
    paths = arguments.state_directory.resolve().glob("*.history")
    with (arguments.output_directory / "history.json").open("w") as output:
        command = [sys.executable, "-m", "history.checker", *map(str, paths)]
        return subprocess.run(command, stdout=output, cwd=TESTS_DIRECTORY).returncode == 0


def run_phase() -> bool:
    arguments = parse_arguments()
    if arguments.phase == "create":
        for volume in list_own_volumes(arguments):
            get_cluster().run("volume", "create", volume, f"--size={arguments.volume_gib}GiB")
        return True
    if arguments.phase == "fill":
        fill_moving_extents(arguments)
        return True
    recorders = [] if arguments.no_history else [start_recorder(arguments)]
    bench = start_bench(arguments)

    def stop_processes(*_: object) -> None:
        for process in (*recorders, bench):
            process.terminate()

    signal.signal(signal.SIGTERM, stop_processes)
    outcomes = [collect_report(arguments, bench), *(process.wait() == 0 for process in recorders)]
    if recorders and arguments.phase in ("overload", "verify"):
        outcomes.append(check_history(arguments))
    return all(outcomes)


if __name__ == "__main__":
    sys.exit(0 if run_phase() else 1)
