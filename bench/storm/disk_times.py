"""Where the time of a drain goes, from the debug records of src/disk/engine/time_account.cc."""

import re
from collections import defaultdict
from datetime import datetime
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from drain import Drain
from harness.cluster import JsonObject

RECORD_PATTERN = re.compile(r"^(\S+)Z .* seconds by activity: disk_uuid=(\S+) (.*)$", re.MULTILINE)
UUID_PATTERN = re.compile(r"serving disk: disk=(\S+) uuid=(\S+)")
# A transfer of `nearline` or `hdd` has 150 MB/s, and 4 KiB of header for each 64 KiB.
PAYLOAD_BYTES_PER_SECOND = 150e6 * 64 / 68
# The source's read, the target's write and its read-back.
PHASES = ["copy_read", "copy_write", "read_back"]
CLIENT_ACTIVITIES = ["client_read", "client_write", "log", "destaging"]
# Seconds of a phase that may remain when a disk counts as finished with it.
FINISH_TOLERANCE = 0.05


class DiskTimes:
    """The seconds that each healthy disk has spent on each activity since the flags."""

    def __init__(self, log_paths: list[Path], drain: Drain) -> None:
        start_time, end_time = drain.times[0], drain.times[-1]
        rows = defaultdict(list)
        self.activities: list[str] = []
        for path in log_paths:
            log_text = path.read_text()
            disk_ids = {uuid: disk_id for disk_id, uuid in UUID_PATTERN.findall(log_text)}
            for timestamp, uuid, text in RECORD_PATTERN.findall(log_text):
                totals = dict(field.split("=") for field in text.split())
                self.activities = list(totals)
                record_time = datetime.fromisoformat(f"{timestamp}+00:00").timestamp()
                row = [record_time - start_time, *map(float, totals.values())]
                rows[disk_ids[uuid]].append(row)
        self.seconds = np.arange(int(end_time - start_time) + 2)
        tables = [np.array(rows[key]).T for key in rows if key not in drain.flagged_ids]
        # By disk, activity and second.
        self.totals = np.array([
            [np.interp(self.seconds, table[0], column) for column in table[1:]] for table in tables
        ])
        if tables:
            self.totals -= self.totals[:, :, :1]

    def sum_activities(self, names: list[str]) -> NDArray[np.float64]:
        """Returns the totals by disk and second."""
        return np.asarray(self.totals[:, [self.activities.index(name) for name in names]].sum(1))

    def get_finish_seconds(self, phases: list[str]) -> NDArray[np.int_]:
        totals = self.sum_activities(phases)
        return np.asarray(np.argmax(totals >= totals[:, -1:] - FINISH_TOLERANCE, axis=1))

    def get_percentages(self, first_second: int, last_second: int) -> dict[str, float]:
        times = (self.totals[:, :, last_second] - self.totals[:, :, first_second]).sum(0)
        return dict(zip(self.activities, np.round(100 * times / times.sum(), 1).tolist()))

    def compute_breakdown(self, byte_count: int) -> JsonObject:
        """The limit is the time of the transfers, if they get all that the clients leave."""
        finish_seconds = self.get_finish_seconds(PHASES)
        bulk_end = int(np.percentile(finish_seconds, 90))
        client_shares = self.sum_activities(CLIENT_ACTIVITIES)[:, bulk_end] / bulk_end
        transfer_seconds = len(PHASES) * byte_count / PAYLOAD_BYTES_PER_SECOND
        is_last = finish_seconds >= bulk_end
        return {
            "limit_seconds": round(transfer_seconds / (1 - client_shares).sum()),
            "finish_seconds_p50_p90_last": {
                name: np.percentile(self.get_finish_seconds(phases), [50, 90, 100]).round().tolist()
                for name, phases in [*((phase, [phase]) for phase in PHASES), ("all", PHASES)]
            },
            "percentages_until_p90": self.get_percentages(0, bulk_end),
            "seconds_of_all_and_last_disks": {
                name: [round(times.mean(), 1), round(times[is_last].mean(), 1)]
                for name, times in zip(self.activities, self.totals[:, :, -1].T)
            },
            "transfer_percentage_by_10s": np.round(
                10 * np.diff(self.sum_activities(PHASES).mean(0)[::10])
            ).astype(int).tolist(),
        }


def format_breakdown(breakdown: JsonObject) -> str:
    def format_value(value: object) -> str:
        if isinstance(value, dict):
            return " ".join(f"{key}={format_value(element)}" for key, element in value.items())
        if isinstance(value, list):
            return "/".join(f"{element:g}" for element in value)
        return str(value)

    return "\n".join(f"  {key}: {format_value(value)}" for key, value in breakdown.items())
