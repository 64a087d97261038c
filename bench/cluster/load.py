#!/usr/bin/env -S PYTHONPATH=.:${PYTHONPATH} /usr/bin/python3
"""Runs one phase of the load of one client machine, which also runs a gateway.

`evac bench` drives the machine's volumes through the library. Beside it, tests/history records the
operations on one more volume through the gateway. The exit status is 1 if any check fails.
SIGTERM ends a phase with its reports.

The volumes are thin. Only the clients' working set, which is spread over all extents, and the
extents that storm.py will move hold data.
"""

import argparse
import gzip
import json
import signal
import subprocess
import sys
from pathlib import Path

from common import LOST_SERVER, READ_SHARE, get_cluster, select_flagged_disks
from harness.cluster import BLOCK_SIZE

HISTORY_BLOCK_COUNT = 512
HISTORY_CLIENT_COUNT = 4
PHASES = ("prefill", "mixed", "verify", "overload")
WORKING_SET_STRIDE = 256 * BLOCK_SIZE
TESTS_DIRECTORY = Path(__file__).resolve().parents[2] / "tests"


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add = parser.add_argument
    add("phase", choices=PHASES)
    add("--index", type=int, required=True, help="among the client machines, from 0")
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


def create_volumes(arguments: argparse.Namespace) -> None:
    """Also writes the ranges of the working set and of all data to the state directory."""
    flagged_ids = set(select_flagged_disks())
    lost_ids = set(get_cluster().list_disk_ids(LOST_SERVER))
    volume_size = arguments.volume_gib << 30
    ranges: dict[str, dict[str, list[dict[str, int]]]] = {"working-set": {}, "data": {}}
    for volume in (f"load{arguments.index}-{index}" for index in range(arguments.volume_count)):
        get_cluster().run("volume", "create", volume, f"--size={arguments.volume_gib}GiB")
        extents = get_cluster().run_json("volume", "extents", volume)
        extent_size = volume_size // len(extents)
        stride = {"stride": WORKING_SET_STRIDE}
        ranges["working-set"][volume] = [{"offset": 0, "length": volume_size} | stride]
        parts = []
        for index, extent in enumerate(extents):
            size = max(arguments.drained_mib * bool(flagged_ids & set(extent["disks"])),
                       arguments.lost_mib * bool(lost_ids & set(extent["disks"]))) << 20
            size = min(size - size % WORKING_SET_STRIDE, extent_size)
            parts += [{"offset": index * extent_size, "length": size},
                      {"offset": index * extent_size + size, "length": extent_size - size} | stride]
        ranges["data"][volume] = [part for part in parts if part["length"]]
    for name, volumes in ranges.items():
        text = json.dumps({"format": "evac-bench-ranges-1", "volumes": volumes})
        (arguments.state_directory / f"{name}.json").write_text(text)


def start_bench(arguments: argparse.Namespace) -> subprocess.Popen[bytes]:
    phase_flags = {
        "prefill": ["--mode=prefill", "--queue-depth=32"],
        "mixed": [f"--rate={arguments.rate}"],
        "overload": ["--pattern=uniform", "--queue-depth=256"],
        "verify": ["--mode=verify", "--queue-depth=32"],
    }[arguments.phase]
    is_timed = arguments.phase in ("mixed", "overload")
    if is_timed:
        phase_flags += [f"--duration={arguments.duration}s", f"--read-share={READ_SHARE}"]
    return subprocess.Popen([
        "evac", "bench", "--quiet", "--json", *phase_flags,
        f"--volume-prefix=load{arguments.index}", f"--volume-count={arguments.volume_count}",
        f"--ranges={arguments.state_directory}/{'working-set' if is_timed else 'data'}.json",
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
    if arguments.phase == "prefill":
        create_volumes(arguments)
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
