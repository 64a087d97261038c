#!/usr/bin/python3
"""Runs the evacuation scenarios on real processes; writes results.json and results.svg.

The exit status is 1 if a scenario misses a target. A wrong read or a failed request ends the run.
"""

import argparse
import json
import os
import platform
import sys
import tempfile
from collections.abc import Callable, Iterator
from pathlib import Path

import block_moves
import fleet_scenarios
import rolling_scenarios
import small_scenarios
from cluster import JsonObject, Options
from fleet import open_rolling_fleet
from plot import write_plot
from rolling_storm import RollingStorm

# These share one fleet.
ROLLING_SCENARIOS: dict[str, Callable[[RollingStorm], JsonObject]] = {
    "sustained": rolling_scenarios.run_sustained,
    "saturation": rolling_scenarios.run_saturation,
}
SEPARATE_SCENARIOS: dict[str, Callable[[Options], JsonObject]] = {
    "storm": fleet_scenarios.run_storm,
    "waves": fleet_scenarios.run_two_waves,
    "one-disk": fleet_scenarios.run_one_disk,
    "exposure": fleet_scenarios.run_exposure,
    "server-death": fleet_scenarios.run_server_death,
    "hot-block": small_scenarios.run_hot_block,
    "few-targets": small_scenarios.run_few_targets,
    "shared-device": small_scenarios.run_shared_device,
    "block-moves": block_moves.run_block_moves,
}
SCENARIOS = [*ROLLING_SCENARIOS, *SEPARATE_SCENARIOS]
LATENCY_FORMAT = (
    "(p99={read_p99_ms:.1f}/{write_p99_ms:.1f} p999={read_p999_ms:.1f}/{write_p999_ms:.1f} "
    "stall={longest_stall_ms:.0f})"
)
REPOSITORY_ROOT = Path(__file__).resolve().parents[2]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add = parser.add_argument
    add("--scenarios", nargs="+", choices=SCENARIOS, default=SCENARIOS, help="those to run")
    add("--repeats", type=int, default=1, help="runs of each scenario")
    add("--output-directory", type=Path, default=REPOSITORY_ROOT / "build/storm", help="results")
    add("--binary", type=Path, default=REPOSITORY_ROOT / "build/bin/evac", help="the program")
    add("--memory-gib", type=int, default=96, help="size of all disk files")
    add("--memory-directory", type=Path, default=Path("/dev/shm"), help="for modelled disks")
    add("--device-directory", type=Path, default=tempfile.gettempdir(), help="for shared-device")
    add("--disk-count", type=int, default=120, help="healthy disks of the fleet scenarios")
    add("--extent-size", default="4MiB", help="of the fleet scenarios and shared-device")
    add("--baseline-seconds", type=float, default=15, help="measured time before the flags")
    add("--latency-ratio", type=float, help="replaces the cluster's default")
    add("--base-port", type=int, default=10800, help="first of 500 ports")
    return parser.parse_args()


def format_figures(figures: JsonObject) -> str:
    def format_value(value: object) -> str:
        if isinstance(value, dict):
            return LATENCY_FORMAT.format(**value)
        return f"{value:.4g}" if isinstance(value, float) else str(value)

    return " ".join(f"{key}={format_value(value)}" for key, value in figures.items())


def generate_results(options: Options, names: list[str], repeats: int) -> Iterator[JsonObject]:
    rolling_names = [name for name in ROLLING_SCENARIOS if name in names]
    if rolling_names:
        with open_rolling_fleet(options) as fleet:
            storm = RollingStorm(fleet)
            rolling_scenarios.reach_steady_state(storm)
            for name in rolling_names:
                for _ in range(repeats):
                    yield {"scenario": name} | ROLLING_SCENARIOS[name](storm)
    for name in [name for name in SEPARATE_SCENARIOS if name in names]:
        for _ in range(repeats):
            yield {"scenario": name} | SEPARATE_SCENARIOS[name](options)


def run_scenarios() -> int:
    arguments = parse_arguments()
    options = Options(
        arguments.binary.resolve(), arguments.memory_directory, arguments.device_directory,
        arguments.memory_gib << 30, arguments.disk_count, arguments.extent_size,
        arguments.base_port, arguments.baseline_seconds, arguments.latency_ratio,
    )
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    results: list[JsonObject] = []
    document = {
        "format": "evac-storm-results-1",
        "arguments": sys.argv[1:],
        "machine": {"cores": os.cpu_count(), "platform": platform.platform()},
        "results": results,
    }
    for result in generate_results(options, arguments.scenarios, arguments.repeats):
        results.append(result)
        misses = [check for check, has_passed in result["checks"].items() if not has_passed]
        figures = format_figures(result["figures"])
        print(f"{result['scenario']}: {figures}\n  missed: {misses}", flush=True)
        (arguments.output_directory / "results.json").write_text(json.dumps(document, indent=1))
    write_plot(results, arguments.output_directory / "results.svg")
    return 0 if all(all(result["checks"].values()) for result in results) else 1


if __name__ == "__main__":
    sys.exit(run_scenarios())
