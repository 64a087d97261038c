#!/usr/bin/python3
"""Fits and evaluates the disk risk model on the Backblaze series; see docs/reference/risk-score.md.

Drives are split into a training half and a held-out half by a hash of their identifier. `fit`
uses only the training half and is deterministic. `evaluate` measures the compiled scorer.
"""

import argparse
import csv
import gzip
import json
import subprocess
import sys
import zlib
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

Array = NDArray[np.float64]

ATTRIBUTE_IDS = (5, 187, 197, 198)
REALLOCATED, PENDING = ATTRIBUTE_IDS.index(5), ATTRIBUTE_IDS.index(197)
# Attributes 197 and 198 often count the same sectors. They share weights, and only the one with
# more evidence counts. Each alternative selects the weighted levels and growths from the features.
FEATURE_ALTERNATIVES = ((0, 1, 2, 4, 5, 6), (0, 1, 3, 4, 5, 7))
WEIGHT_COUNT = len(FEATURE_ALTERNATIVES[0])
FAILURE_SERIES = "failed-2023"
# Below the limits of 1% and 2%, to leave a margin for sampling error.
FALSE_ALARM_BUDGETS = {"snapshot-2019": 0.007, "fleet-2013": 0.017}
EVALUATED_SERIES = (FAILURE_SERIES, *FALSE_ALARM_BUDGETS, "st4000-2016")

GROWTH_HALF_LIFE_DAYS = 14
# Fixed rules: these levels of attributes 5 and 187 flag a drive even without growth. The fitted
# weights favor growth, which a first reading does not have.
LEVEL_LIMITS = (260, 21)
# The counter increases of a single media defect on a clean drive. Drives with 4 KiB sectors count
# in units of 8. None of these may flag a drive.
SINGLE_DEFECTS = ((8, 0, 0), (0, 2, 0), (0, 0, 8), (0, 1, 1))
MAXIMUM_SINGLE_DEFECT_EVIDENCE = 0.95

SEARCH_ITERATION_COUNT = 30
SEARCH_POPULATION_SIZE = 200
SEARCH_ELITE_COUNT = 20


@dataclass
class Drive:
    name: str
    has_failed: bool
    days: Array
    # One row per record and one column per attribute; NaN if not reported.
    counters: Array

    def is_held_out(self) -> bool:
        return zlib.crc32(self.name.encode()) % 2 == 1


def get_series_path(data_directory: Path, series: str) -> Path:
    return data_directory / f"{series}.csv.gz"


def load_drives(path: Path) -> list[Drive]:
    columns = ["day", "failure"] + [f"smart_{number}_raw" for number in ATTRIBUTE_IDS]
    records: dict[str, list[list[float]]] = {}
    with gzip.open(path, "rt") as file:
        for row in csv.DictReader(file):
            values = [float(row[column] or "nan") for column in columns]
            records.setdefault(row["drive"], []).append(values)
    tables = {name: np.array(sorted(rows)) for name, rows in records.items()}
    return [Drive(name, bool(table[:, 1].any()), table[:, 0], table[:, 2:])
            for name, table in tables.items()]


def compute_features(days: Array, counters: Array) -> Array:
    """Returns log1p of each record's levels and growth, as update_history derives them."""
    features = np.zeros((len(days), 2 * len(ATTRIBUTE_IDS)))
    if not np.nan_to_num(counters).any():
        return features
    level = counters[0]
    growth = np.zeros(len(ATTRIBUTE_IDS))
    for index, elapsed_days in enumerate(np.diff(days, prepend=days[0])):
        growth *= 0.5 ** (elapsed_days / GROWTH_HALF_LIFE_DAYS)
        growth += np.fmax(counters[index] - level, 0)
        if counters[index, REALLOCATED] < level[REALLOCATED] / 2:
            growth[:] = 0
        level = np.where(np.isnan(counters[index]), level, counters[index])
        features[index] = np.log1p(np.concatenate([np.nan_to_num(level), growth]))
    return features


def reaches_level_limit(features: Array) -> bool:
    return bool((features[:, :len(LEVEL_LIMITS)] >= np.log1p(LEVEL_LIMITS)).any())


class Population:
    """The features of a set of drives, for computing the peak evidence of each."""

    def __init__(self, drive_features: Iterable[Array]) -> None:
        tables = [table for table in drive_features if len(table) > 0]
        self.drive_count = len(tables)
        self.rule_flagged_count = sum(reaches_level_limit(table) for table in tables)
        # The weights matter only to the drives that have evidence and reach no level limit.
        tables = [np.unique(table[:, FEATURE_ALTERNATIVES].reshape(-1, WEIGHT_COUNT), axis=0)
                  for table in tables if table.any() and not reaches_level_limit(table)]
        self.features = np.concatenate(tables)
        self.offsets = np.cumsum([0] + [len(table) for table in tables[:-1]])

    def compute_peaks(self, weights: Array) -> Array:
        peaks: Array = np.maximum.reduceat(np.einsum("ij,j->i", self.features, weights),
                                           self.offsets)
        return peaks

    def find_threshold(self, weights: Array, flagged_fraction: float) -> float:
        """Returns the evidence that at most `flagged_fraction` of the drives exceed."""
        peaks = np.sort(self.compute_peaks(weights))[::-1]
        rank = int(flagged_fraction * self.drive_count) - self.rule_flagged_count
        if rank < 0:
            sys.exit(f"LEVEL_LIMITS alone exceed flagged_fraction={flagged_fraction}")
        return float(peaks[rank]) if rank < len(peaks) else 0.0


def fit_weights(training: dict[str, list[Drive]]) -> Array:
    """Maximizes detection before the failure day with the cross-entropy method."""
    failing = Population(compute_features(drive.days, drive.counters)[:-1]
                         for drive in training[FAILURE_SERIES])
    budgets = [(Population(compute_features(drive.days, drive.counters)
                           for drive in training[series] if not drive.has_failed), budget)
               for series, budget in FALSE_ALARM_BUDGETS.items()]
    defect_features = np.log1p(np.tile(SINGLE_DEFECTS, 2))

    def scale_weights(weights: Array) -> Array:
        """Scales `weights` up until a false alarm budget or a single defect limits them."""
        thresholds = [population.find_threshold(weights, budget) for population, budget in budgets]
        thresholds.append((defect_features @ weights).max() / MAXIMUM_SINGLE_DEFECT_EVIDENCE)
        return weights / (1.001 * max(thresholds))

    def compute_detection(weights: Array) -> float:
        """A smooth count of detected drives, which overfits less than the exact count."""
        return float(np.tanh((failing.compute_peaks(scale_weights(weights)) - 1) / 0.1).sum())

    random = np.random.default_rng(0)
    mean, deviation = np.zeros(WEIGHT_COUNT), np.ones(WEIGHT_COUNT)
    for _ in range(SEARCH_ITERATION_COUNT):
        # Searching logarithms keeps the weights positive: more errors never lower the risk.
        candidates = random.normal(mean, deviation, (SEARCH_POPULATION_SIZE, len(mean)))
        ranking = np.argsort([compute_detection(np.exp(candidate)) for candidate in candidates])
        elite = candidates[ranking[-SEARCH_ELITE_COUNT:]]
        mean, deviation = elite.mean(axis=0), 0.5 * deviation + 0.5 * elite.std(axis=0)
    return scale_weights(np.exp(mean))


def format_weights(weights: Array) -> str:
    return "{" + ", ".join(f"{weight:.4f}" for weight in (*weights, weights[PENDING])) + "}"


def format_model_header(weights: Array) -> str:
    level_weights, growth_weights = np.split(weights, 2)
    return f"""#pragma once

#include <array>

/// Generated by tools/fit_risk_model.py; do not edit. Arrays are indexed like kMediaCounters.
namespace evac::risk_model {{

inline constexpr double kGrowthHalfLifeDays = {GROWTH_HALF_LIFE_DAYS};
inline constexpr std::array kLevelLimits = {{{", ".join(map(str, LEVEL_LIMITS))}}};
inline constexpr std::array kLevelWeights = {format_weights(level_weights)};
inline constexpr std::array kGrowthWeights = {format_weights(growth_weights)};

}}  // namespace evac::risk_model
"""


def fit_model(arguments: argparse.Namespace) -> None:
    training = {}
    for series in (FAILURE_SERIES, *FALSE_ALARM_BUDGETS):
        drives = load_drives(get_series_path(arguments.data_directory, series))
        training[series] = [drive for drive in drives if not drive.is_held_out()]
    arguments.output.write_text(format_model_header(fit_weights(training)))


def format_rate(count: int, total: int) -> str:
    return f"{count / total:.2%} ({count}/{total})" if total else "n/a"


def format_evaluation(drives: list[Drive], lead_days: dict[str, int | None]) -> list[str]:
    """Returns false alarms on any record, detection, early detection and its median lead time."""
    working = [lead_days[drive.name] for drive in drives if not drive.has_failed]
    failed = [lead_days[drive.name] for drive in drives if drive.has_failed]
    series_count = sum(drive.has_failed and len(drive.days) > 1 for drive in drives)
    early = [days for days in failed if days]
    return [format_rate(len(working) - working.count(None), len(working)),
            format_rate(len(failed) - failed.count(None), len(failed)),
            format_rate(len(early), series_count),
            f"{np.median(early):g} days" if early else "n/a"]


def evaluate_model(arguments: argparse.Namespace) -> None:
    print("| Series | Drives | False alarms | Detected | Before the failure day | Median lead |")
    print("|---|---|---|---|---|---|")
    for series in EVALUATED_SERIES:
        path = get_series_path(arguments.data_directory, series)
        output = subprocess.check_output([arguments.evac, "health", "score", path, "--json"])
        lead_days = {row["drive"]: row["days_since_first_flag"] for row in json.loads(output)}
        drives = load_drives(path)
        held_out = [drive for drive in drives if drive.is_held_out()]
        for label, subset in (("held out", held_out), ("all", drives)):
            print("|", " | ".join([series, label, *format_evaluation(subset, lead_days)]), "|")


def parse_arguments() -> argparse.Namespace:
    repository = Path(__file__).resolve().parent.parent
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True, dest="command")
    fit = commands.add_parser("fit", help="write the model parameters as a C++ header")
    fit.add_argument("--output", type=Path, default=repository / "src/disk/health/risk_model.h")
    fit.set_defaults(function=fit_model)
    evaluate = commands.add_parser("evaluate", help="print the rates of `evac health score`")
    evaluate.add_argument("--evac", type=Path, default=repository / "build/bin/evac")
    evaluate.set_defaults(function=evaluate_model)
    for command in (fit, evaluate):
        command.add_argument("data_directory", type=Path, help="directory of SERIES.csv.gz files")
    return parser.parse_args()


if __name__ == "__main__":
    try:
        parsed_arguments = parse_arguments()
        parsed_arguments.function(parsed_arguments)
    except (OSError, subprocess.CalledProcessError) as error:
        sys.exit(str(error))
