#!/usr/bin/env -S PYTHONPATH=.:${PYTHONPATH} /usr/bin/python3
"""Plots drain rate against client p99 from the output of `compare_drain.py` on stdin."""

import argparse
import sys

from matplotlib.figure import Figure

STYLES = {"ceph": ("Ceph, backfills", "s"), "evac": ("evacstore, latency ratio", "o")}


def parse_columns(pairs: list[str]) -> dict[str, list[float]]:
    return {key: [float(value) for value in values.split("/")]
            for key, values in (pair.split("=") for pair in pairs)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_path")
    output_path = parser.parse_args().output_path
    figure = Figure(figsize=(7, 4), layout="constrained")
    axes = figure.subplots()
    baselines: dict[str, list[float]] = {system: [] for system in STYLES}
    for name, *pairs in (line.split() for line in sys.stdin if line.startswith("drain.")):
        _, system, setting = name.split(".", 2)
        label, marker = STYLES[system]
        columns = parse_columns(pairs)
        axes.scatter(columns["mb_s"], columns["p99"], marker=marker, label=f"{label} {setting}")
        baselines[system] += columns["p99_before"]
    for system, values in baselines.items():
        label, marker = STYLES[system]
        axes.scatter([0] * len(values), values, marker=marker, facecolors="none",
                     edgecolors="grey", label=f"{label.split(',')[0]} before the drain")
    axes.set(xlabel="drain rate, MB/s", ylabel="client p99, ms", yscale="log")
    axes.grid(alpha=0.3)
    axes.legend(fontsize=8)
    figure.savefig(output_path)


if __name__ == "__main__":
    main()
