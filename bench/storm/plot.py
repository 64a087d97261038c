"""Draws the time series of the scenarios."""

from pathlib import Path

from matplotlib.figure import Figure

from harness.cluster import JsonObject


def write_plot(results: list[JsonObject], path: Path) -> None:
    """Writes one row of charts for each result. Precondition: each has a series."""
    figure = Figure(figsize=(11, 3 * len(results)), layout="constrained")
    rows = figure.subplots(len(results), 2, squeeze=False)
    for result, (latency_axes, rate_axes) in zip(results, rows):
        series = result["series"]
        for label, values in zip(("read", "write"), zip(*series["p99_ms"])):
            latency_axes.step(series["seconds"], values, where="post", label=label)
        latency_axes.legend()
        rate_axes.step(series["seconds"], series["flush_rate"], where="post")
        for axes, label in ((latency_axes, "client p99, ms"), (rate_axes, "flushed MB/s per disk")):
            axes.set(title=result["scenario"], xlabel="seconds", ylabel=label, ylim=(0, None))
    figure.savefig(path)
