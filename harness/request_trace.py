"""The requests that `evac bench --trace` records."""

from pathlib import Path

import numpy as np
from numpy.typing import NDArray

Mask = NDArray[np.bool_]


def parse_volume_index(name: str) -> int:
    return int(name.rpartition("-")[2])


class RequestTrace:
    """Precondition: the volumes are named PREFIX-INDEX."""

    def __init__(self, *paths: Path) -> None:
        rows = np.concatenate([
            np.loadtxt(path, delimiter=",", skiprows=1, encoding="ascii", converters={
                1: parse_volume_index,
                2: lambda operation: operation == "read",
            })
            for path in paths
        ])
        self.times = rows[:, 0]
        self.volume_indices = rows[:, 1].astype(int)
        self.is_read = rows[:, 2] == 1
        self.offsets = rows[:, 3].astype(int)
        self.latencies_ms = rows[:, 4]

    def select_interval(self, start_time: float, end_time: float) -> Mask:
        return np.asarray((self.times >= start_time) & (self.times < end_time))

    def get_percentiles(self, mask: Mask, percentile: float) -> list[float]:
        """Returns that percentile of the selected reads and writes in ms; NaN if there is none."""
        selections = [self.latencies_ms[mask & kind] for kind in (self.is_read, ~self.is_read)]
        return [
            round(float(np.percentile(values, percentile)), 2) if values.size else float("nan")
            for values in selections
        ]

    def get_ratios(self, mask: Mask, baseline: Mask, percentile: float = 99) -> list[float]:
        values = self.get_percentiles(mask, percentile)
        references = self.get_percentiles(baseline, percentile)
        return [round(value / reference, 3) for value, reference in zip(values, references)]
