"""The drains of the benchmark, and the figures that each must reach."""

import contextlib
import math
import time
from dataclasses import dataclass, field
from pathlib import Path

import disturbances
from harness.bench_cluster import BenchCluster
from harness.cluster import BLOCK_SIZE, JsonObject
from harness.image import STRIPE_UNIT, Shape, restore_image, select_flagged_disks
from harness.request_trace import RequestTrace
from disk_times import DiskTimes
from drain import Drain
from host import measure_host

OPERATIONS_PER_DISK = 27.5
SETTLING_SECONDS = 5
GATEWAY_COUNT = 2
LATENCY_MAXIMUMS: JsonObject = {"p99_limit_share": 1, "first_window_limit_share": 1}
STALL_MAXIMUMS: JsonObject = {"maximum_ms": 2000}
MIXED_SIZE_FLAGS: JsonObject = {
    "minimum_request_size": "4KiB", "request_size": "1MiB", "trim_share": 0.1, "burst_factor": 3,
}

# MB/s, and the read and write p99 in ms.
Targets = tuple[float, float, float]


@dataclass(frozen=True)
class Scenario:
    # By the name of a figure: one limit, or one for reads and one for writes.
    minimums: JsonObject
    maximums: JsonObject = field(default_factory=LATENCY_MAXIMUMS.copy)
    # Replaces both on servers with a flash device.
    flash_limits: tuple[JsonObject, JsonObject] | None = None
    disk_model: str = "nearline"
    load_factor: float = 1
    disturbance: disturbances.Disturbance | None = None
    # None for 1/30 of the disks.
    flagged_count: int | None = None
    command: str = "disk drain"
    timeout: float = math.inf
    # Needs an image with `Shape.is_full`.
    has_mixed_sizes: bool = False
    # The image is filled with `disk_model`, and the requests are unaligned.
    is_aged: bool = False


@dataclass(frozen=True)
class RunOptions:
    baseline_seconds: float
    drain_timeout: float
    # Verifies only the rewritten blocks of the moved extents.
    is_verification_sampled: bool
    # Generates the load, whichever program the cluster runs.
    load_binary: Path
    # The size of all read caches, relative to the data that clients address.
    read_cache_share: float
    # The size of each server's flash log device; 0 for none.
    flash_mib: int


def make_storm(load_factor: float, targets: Targets, flash_targets: Targets) -> Scenario:
    limits = [
        ({"rate": rate, "seconds": 300}, LATENCY_MAXIMUMS | {"p99_ms": [read_ms, write_ms]})
        for rate, read_ms, write_ms in (targets, flash_targets)
    ]
    return Scenario(*limits[0], flash_limits=limits[1], load_factor=load_factor)


SCENARIOS = {
    "nearline": make_storm(1, (18, 34, 52), (20, 32, 8)),
    "load-0.4": make_storm(0.4, (26, 29, 42), (28, 28, 8)),
    "load-1.7": make_storm(1.7, (10, 40, 70), (11.5, 39, 10)),
    # Planned copies yield, so the drain is cut off.
    "load-3": Scenario({}, load_factor=3, timeout=60),
    "mixed-sizes": Scenario({"rate": 10}, has_mixed_sizes=True),
    "aged-disks": Scenario(
        {}, LATENCY_MAXIMUMS | STALL_MAXIMUMS, flagged_count=4, has_mixed_sizes=True, is_aged=True
    ),
    # Repairs take the place of the drain, so it is cut off.
    "rack-loss": Scenario(
        {}, STALL_MAXIMUMS, disk_model="hdd", disturbance=disturbances.run_rack_loss,
        flagged_count=4, timeout=40, has_mixed_sizes=True, is_aged=True,
    ),
    "hdd": Scenario({"rate": 24}, disk_model="hdd"),
    "large-reads": Scenario({"rate": 12}, disturbance=disturbances.run_large_reads),
    "slow-client": Scenario({"rate": 12}, disturbance=disturbances.run_slow_client),
    "saturation": Scenario({"rate": 12}, disturbance=disturbances.run_saturating_client),
    "one-disk": Scenario({"rate": 7.5}, flagged_count=1),
    "hot-block": Scenario(
        {"hot_rate_share": 0.5}, disturbance=disturbances.run_hot_block, flagged_count=1
    ),
    "hot-repair": Scenario(
        {"hot_rate_share": 0.5}, {}, disturbance=disturbances.run_hot_block, flagged_count=1,
        command="sim fail",
    ),
}


def configure_servers(cluster: BenchCluster, flash_mib: int) -> None:
    """Enables the records of DiskTimes, and adds the flash devices, so that one image suffices."""
    flash = f'\n[[flash]]\npath = "flash.img"\nsize = "{flash_mib}MiB"\n' if flash_mib else ""
    for path in cluster.path.glob("storage-*/config.toml"):
        path.write_text(f'log_level = "debug"\n{path.read_text()}{flash}')


def run_scenario(
    scenario: Scenario, cluster: BenchCluster, shape: Shape, image_directory: Path,
    options: RunOptions,
) -> JsonObject:
    cache_bytes = round(options.read_cache_share * shape.get_addressed_bytes() / shape.disk_count)
    restore_image(cluster, image_directory, scenario.disk_model, cache_bytes)
    configure_servers(cluster, options.flash_mib)
    trace_path = cluster.directory / "trace.csv"
    load_generator = BenchCluster(options.load_binary, cluster.directory)
    load_flags: JsonObject = {"prefilled": True, "state": cluster.directory / "state.json"}
    mix_flags = load_flags | {"zipf_exponent": 0.8, "threads": 2} | (
        MIXED_SIZE_FLAGS if scenario.has_mixed_sizes
        else {"ranges": cluster.directory / "working-set.json"}
    )
    if scenario.is_aged:
        mix_flags["unaligned"] = True
    rate = OPERATIONS_PER_DISK * shape.disk_count
    figures: JsonObject = {}
    with cluster.start_processes():
        drain = Drain(shape, select_flagged_disks(cluster, shape)[:scenario.flagged_count])
        uris = [
            f"--uri={cluster.get_uri(f'bench-{index}', index % GATEWAY_COUNT)}"
            for index in range(shape.get_volume_count())
        ]
        # After a restart, the first write to each extent needs a commit and raises the baseline.
        load_generator.run_json(
            "bench", *uris, rate=3 * rate, read_share=0, duration="10s", quiet=True, **mix_flags
        )
        with contextlib.ExitStack() as stack:
            if scenario.disturbance:
                stack.enter_context(scenario.disturbance(cluster, drain, figures))
            cluster.run_json("sim", "timing", "on")
            stack.enter_context(load_generator.start_load(
                *uris, rate=scenario.load_factor * rate, trace=trace_path, **mix_flags
            ))
            time.sleep(SETTLING_SECONDS)
            baseline_start_time = time.time()
            time.sleep(options.baseline_seconds)
            with measure_host(figures):
                timeout = min(scenario.timeout, options.drain_timeout)
                drain.record_progress(cluster, scenario.command.split(), timeout)
        if drain.is_complete:
            cluster.run_json("sim", "timing", "off")
            ranges_name = "rewritten.json" if options.is_verification_sampled else "flagged.json"
            load_generator.run_json(
                "bench", *uris, mode="verify", ranges=cluster.directory / ranges_name, quiet=True,
                request_size=BLOCK_SIZE if options.is_verification_sampled else STRIPE_UNIT,
                **load_flags,
            )
    trace = RequestTrace(trace_path)
    flash_limits = scenario.flash_limits if options.flash_mib else None
    minimums, maximums = flash_limits or (scenario.minimums, scenario.maximums)
    log_paths = list(cluster.path.glob("storage-*/process.log"))
    times = DiskTimes(log_paths, drain)
    has_times = times.activities and drain.is_complete
    return {
        "breakdown": times.compute_breakdown(drain.total_bytes) if has_times else {},
        "figures": drain.compute_figures(trace, baseline_start_time) | figures,
        "series": drain.compute_series(trace),
        "minimums": minimums,
        "maximums": maximums,
    }
