"""The drains of the benchmark, and the figures that each must reach."""

import contextlib
import time
from dataclasses import dataclass, field
from pathlib import Path

import disturbances
from harness.bench_cluster import BenchCluster
from harness.cluster import JsonObject
from harness.image import Shape, restore_image, select_flagged_disks
from harness.request_trace import RequestTrace
from drain import Drain
from host import measure_host

OPERATIONS_PER_DISK = 27.5
SETTLING_SECONDS = 5


@dataclass(frozen=True)
class Scenario:
    # By the name of a figure: one limit, or one for reads and one for writes.
    minimums: JsonObject
    maximums: JsonObject = field(default_factory=lambda: {"p99_ratio": 1.25})
    disk_model: str = "nearline"
    load_factor: float = 1
    disturbance: disturbances.Disturbance | None = None
    # None for 1/30 of the disks.
    flagged_count: int | None = None
    command: str = "disk drain"


@dataclass(frozen=True)
class RunOptions:
    baseline_seconds: float
    drain_timeout: float
    # Verifies only the rewritten blocks of the moved extents.
    is_verification_sampled: bool


STORM_MAXIMUMS: JsonObject = {
    "p99_ratio": 1.25, "moving_ratio": 1.25, "target_ratio": 1.25, "p999_ratio": 1.5,
    "worst_window_ratio": 1.5,
}
SCENARIOS = {
    "nearline": Scenario(
        {"rate": 15, "rate_at_10s": 12, "seconds": 240}, STORM_MAXIMUMS | {"p99_ms": [38, 65]}
    ),
    "hdd": Scenario(
        {"rate": 24, "rate_at_10s": 19.2, "seconds": 240}, STORM_MAXIMUMS | {"p99_ms": [21, 33]},
        disk_model="hdd",
    ),
    "light-load": Scenario({"rate": 28}, load_factor=0.4),
    "heavy-load": Scenario({"rate": 7}, load_factor=1.3),
    "large-reads": Scenario({"rate": 12}, disturbance=disturbances.run_large_reads),
    "slow-client": Scenario({"rate": 12}, disturbance=disturbances.run_slow_client),
    "saturation": Scenario({"rate": 12}, disturbance=disturbances.run_saturating_client),
    "one-disk": Scenario({"rate_to_last_cutover": 7.5}, flagged_count=1),
    "hot-block": Scenario(
        {"hot_rate_share": 0.5}, {}, disturbance=disturbances.run_hot_block, flagged_count=1
    ),
    "hot-repair": Scenario(
        {"hot_rate_share": 0.5}, {}, disturbance=disturbances.run_hot_block, flagged_count=1,
        command="sim fail",
    ),
}


def run_scenario(
    scenario: Scenario, cluster: BenchCluster, shape: Shape, image_directory: Path,
    options: RunOptions,
) -> JsonObject:
    restore_image(cluster, image_directory, scenario.disk_model)
    trace_path = cluster.directory / "trace.csv"
    volume_flags: JsonObject = {
        "volume_count": shape.get_volume_count(), "prefilled": True,
        "state": cluster.directory / "state.json",
    }
    load_flags = volume_flags | {
        "ranges": cluster.directory / "working-set.json", "via": "nbd", "zipf_exponent": 0.8,
        "threads": 2,
    }
    rate = OPERATIONS_PER_DISK * shape.disk_count
    figures: JsonObject = {}
    with cluster.start_processes():
        drain = Drain(shape, select_flagged_disks(cluster, shape)[:scenario.flagged_count])
        # After a restart, the first write to each extent needs a commit and raises the baseline.
        cluster.run_json(
            "bench", rate=3 * rate, read_share=0, duration="10s", quiet=True, **load_flags
        )
        with contextlib.ExitStack() as stack:
            if scenario.disturbance:
                stack.enter_context(scenario.disturbance(cluster, drain, figures))
            cluster.run_json("sim", "timing", "on")
            stack.enter_context(
                cluster.start_load(rate=scenario.load_factor * rate, trace=trace_path, **load_flags)
            )
            time.sleep(SETTLING_SECONDS)
            baseline_start_time = time.time()
            time.sleep(options.baseline_seconds)
            with measure_host(figures):
                drain.record_progress(cluster, scenario.command.split(), options.drain_timeout)
        if drain.is_complete:
            cluster.run_json("sim", "timing", "off")
            ranges_name = "rewritten.json" if options.is_verification_sampled else "flagged.json"
            cluster.run_json(
                "bench", mode="verify", ranges=cluster.directory / ranges_name, quiet=True,
                **volume_flags,
            )
    trace = RequestTrace(trace_path)
    return {
        "figures": drain.compute_figures(trace, baseline_start_time) | figures,
        "series": drain.compute_series(trace),
        "minimums": scenario.minimums,
        "maximums": scenario.maximums,
    }
