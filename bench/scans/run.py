#!/usr/bin/env -S PYTHONPATH=.:${PYTHONPATH} /usr/bin/python3
"""Measures large requests through NBD on modelled hard disks; see docs/design/large-requests.md.

Prints a line of JSON for each measure. A wrong read or a failed request ends the run.
"""

import argparse
import functools
import json
import shutil
from collections.abc import Callable
from pathlib import Path

import measures
from file_system import measure_files
from harness.bench_cluster import BenchCluster
from harness.cluster import GIB, JsonObject
from harness.image import Shape, prepare_image
from harness.programs import EVAC_BINARY
from testbed import Testbed

# The storm is last, because it changes the cluster.
MEASURES: dict[str, Callable[[Testbed, int], JsonObject]] = {
    "reads": measures.measure_reads,
    "writes": measures.measure_writes,
    "files": measure_files,
    "rewritten-study": measures.measure_rewritten_study,
    "rewritten-volume": measures.measure_rewritten_volume,
    "database": measures.measure_database,
    "neighbors": measures.measure_neighbors,
    "unstriped-neighbors": functools.partial(measures.measure_neighbors, stripe_width=1),
    "storm": measures.measure_storm,
}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add = parser.add_argument
    add("--measures", nargs="*", choices=MEASURES, default=MEASURES, help="what to run")
    add("--disk-model", choices=["hdd", "nearline"], default="hdd", help="of all disks")
    add("--repeats", type=int, default=3, help="values of each figure")
    add("--stripe-width", type=int, help="of the volumes with studies")
    add("--stripe-unit", help="of the volumes with studies")
    add("--binary", type=Path, default=EVAC_BINARY, help="the program")
    add("--directory", type=Path, default="/dev/shm/evac-scans", help="keeps the filled images")
    add("--disk-count", type=int, default=120, help="a multiple of 30")
    add("--disk-gib", type=int, default=80, help="data on each flagged disk; 16 without the storm")
    add("--base-port", type=int, default=10800, help="first of 500 ports")
    return parser.parse_args()


def run_measures() -> None:
    arguments = parse_arguments()
    directory = arguments.directory.resolve()
    cluster = BenchCluster(arguments.binary.resolve(), directory / "run" / "current")
    shape = Shape(arguments.disk_count, arguments.disk_gib, GIB, arguments.base_port)
    image_directory = prepare_image(cluster, shape, directory / "images")
    layout_flags = {
        name: value for name in ("stripe_width", "stripe_unit") if (value := vars(arguments)[name])
    }
    testbed = Testbed(cluster, shape, layout_flags)
    with testbed.start_cluster(image_directory, arguments.disk_model):
        for name, measure in MEASURES.items():
            if name in arguments.measures:
                print(name, json.dumps(measure(testbed, arguments.repeats)), flush=True)
    shutil.rmtree(cluster.directory)


if __name__ == "__main__":
    run_measures()
