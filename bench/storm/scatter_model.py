#!/usr/bin/python3
"""Compares wide scatter with copysets on 12,000 disks: drain time against probability of loss.

Placement and flags are drawn at random, and times follow from the busiest disk. Probabilities are
computed from those times and the number of copysets. See journal/scatter-width.md.
"""

import math

import numpy as np
from numpy.typing import NDArray

DISK_COUNT = 12_000
DATA_BYTES = 4e15
FLAGGED_COUNT = 400
# Reads plus writes of copies that a disk sustains beside its clients; see
# docs/operations/evacuation.md.
DISK_BYTES_PER_SECOND = 40e6
DETECTION_SECONDS = 60
YEAR_SECONDS = 365 * 86_400
HEALTHY_FAILURES_PER_SECOND = 0.02 / YEAR_SECONDS
FLAGGED_FAILURES_PER_SECOND = 1 / 86_400
TRIAL_COUNT = 20
# Each permutation of the disks adds one copyset to every disk. 931 gives each 1 GiB extent its own.
PERMUTATION_COUNTS = (1, 5, 20, 100, 931)

Copysets = NDArray[np.int64]


def draw_mask(random: np.random.Generator, count: int) -> NDArray[np.bool_]:
    mask = np.zeros(DISK_COUNT, dtype=np.bool_)
    mask[random.choice(DISK_COUNT, count, replace=False)] = True
    return mask


def compute_drain_seconds(copysets: Copysets, is_flagged: NDArray[np.bool_]) -> float:
    """Each flagged member is read from its unflagged peers and written to one idle disk."""
    copyset_bytes = DATA_BYTES / len(copysets)
    affected = copysets[is_flagged[copysets].any(axis=1)]
    flags = is_flagged[affected]
    copy_counts = flags.sum(axis=1, keepdims=True)
    is_source = ~flags | (copy_counts == 3)
    shares = is_source * copy_counts / is_source.sum(axis=1, keepdims=True)
    source_load = np.bincount(affected.ravel(), weights=shares.ravel()).max()
    mean_load = 2 * copy_counts.sum() / (DISK_COUNT - is_flagged.sum())
    return float(max(source_load, mean_load, 1) * copyset_bytes / DISK_BYTES_PER_SECOND)


def compare_designs() -> None:
    random = np.random.default_rng(1)
    print("| Peers | One disk | Storm | Loss a year | Loss in a storm | Loss if 12 disks die |")
    for permutation_count in PERMUTATION_COUNTS:
        permutations = [random.permutation(DISK_COUNT) for _ in range(permutation_count)]
        copysets = np.concatenate(permutations).reshape(-1, 3)
        storms = [draw_mask(random, FLAGGED_COUNT) for _ in range(TRIAL_COUNT)]
        disk_seconds = compute_drain_seconds(copysets, draw_mask(random, 1))
        storm_seconds = np.mean([compute_drain_seconds(copysets, mask) for mask in storms])
        # A first failure, and both peers before its repair has ended.
        repair_seconds = disk_seconds + DETECTION_SECONDS
        yearly_loss = (
            3 * len(copysets) * HEALTHY_FAILURES_PER_SECOND**3 * repair_seconds**2 * YEAR_SECONDS
        )
        # Copysets with three flagged members go first, and are lost if all die before that.
        triple_count = len(copysets) * (FLAGGED_COUNT / DISK_COUNT) ** 3
        storm_loss = triple_count * (FLAGGED_FAILURES_PER_SECOND * repair_seconds) ** 3
        burst_loss = -math.expm1(-len(copysets) * math.comb(12, 3) / math.comb(DISK_COUNT, 3))
        print(
            f"| {2 * permutation_count} | {disk_seconds / 60:.1f} min "
            f"| {storm_seconds / 60:.0f} min | {yearly_loss:.1e} | {storm_loss:.1e} "
            f"| {burst_loss:.1e} |"
        )


if __name__ == "__main__":
    compare_designs()
