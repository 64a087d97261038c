"""Runs the same fio jobs against evacstore, Ceph or a plain file."""

import json
import os
import resource
import subprocess
from dataclasses import dataclass, field

from harness.cluster import JsonObject
from harness.testbed import read_cpu_seconds

READ = ["--rw=randread"]
WRITE = ["--rw=randwrite"]
MIX = ["--rw=randrw", "--rwmixread=76", "--random_distribution=zipf:0.99"]


@dataclass(frozen=True)
class FioTarget:
    engine_options: list[str]
    # One element for each volume.
    job_options: list[str]
    # The processes other than fio whose CPU time counts.
    pids: list[int] = field(default_factory=list)
    environment: dict[str, str] = field(default_factory=dict)

    def read_cpu_seconds(self) -> float:
        usage = resource.getrusage(resource.RUSAGE_CHILDREN)
        return usage.ru_utime + usage.ru_stime + read_cpu_seconds(self.pids)


def run_fio(target: FioTarget, options: list[str], job_count: int, queue_depth: int,
            seconds: int) -> dict[str, float]:
    """Returns the operations a second, the CPU time of each, and two latency percentiles."""
    command = ["fio", "--output-format=json", "--thread", *target.engine_options, "--bs=64k",
               "--norandommap", "--randrepeat=0", "--group_reporting", "--unified_rw_reporting=1",
               "--lat_percentiles=1", "--time_based", f"--runtime={seconds}",
               f"--iodepth={queue_depth}", *options]
    for index, job_option in enumerate(target.job_options[:job_count]):
        command += [f"--name=job{index}", job_option]
    cpu_seconds = target.read_cpu_seconds()
    output = subprocess.run(command, env=os.environ | target.environment, check=True,
                            stdout=subprocess.PIPE).stdout
    cpu_seconds = target.read_cpu_seconds() - cpu_seconds
    # The nbd engine prints a line before the report.
    result: JsonObject = json.loads(output[output.index(b"{"):])["jobs"][0]["mixed"]
    return {"ops": result["iops"], "cpu_us": cpu_seconds * 1e6 / result["total_ios"],
            **{f"p{rank}_us": result["lat_ns"]["percentile"][f"{rank}.000000"] / 1000
               for rank in (50, 99)}}
