"""Draws the time series of the scenarios."""

from pathlib import Path

from matplotlib.figure import Figure

from cluster import JsonObject

# For each column: the axis label, the series, and its fields.
COLUMNS = (
    ("client p99, ms", "latencies", ("read_p99_ms", "write_p99_ms")),
    ("copy rate of the fleet, MB/s", "samples", ("copy_mb_per_second",)),
    ("extents", "samples", ("extents_at_risk", "extents_degraded", "extents_blocked")),
)


def write_plot(results: list[JsonObject], path: Path) -> None:
    """Writes one row of charts for each result."""
    figure = Figure(figsize=(16, 3 * len(results)), layout="constrained")
    rows = figure.subplots(len(results), len(COLUMNS), squeeze=False)
    for result, row in zip(results, rows):
        series = result["series"]
        for axes, (label, series_name, fields) in zip(row, COLUMNS):
            points = series[series_name]
            times = [point["time"] for point in points]
            for field in fields:
                axes.plot(times, [point[field] for point in points], label=field, linewidth=1)
            for name, event_time in series["events"].items():
                axes.axvline(event_time, color="grey", linewidth=0.5)
                axes.text(
                    event_time, 0.02, name, rotation=90, fontsize=7,
                    transform=axes.get_xaxis_transform(),
                )
            axes.set(title=result["scenario"], xlabel="seconds", ylabel=label, ylim=(0, None))
            axes.legend(fontsize=7, loc="upper left")
    figure.savefig(path)
