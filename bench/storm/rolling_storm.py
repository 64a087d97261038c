"""A storm without an end: servers are flagged in turn, and each returns once it is empty."""

import contextlib
import itertools
import threading
from collections import defaultdict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

from cluster import POLL_INTERVAL
from fleet import ROLLING_SERVER_COUNT, Fleet

# The next wave comes while this much work is left, so that no disk runs out of moves.
QUEUED_EXTENTS_PER_DISK = 3


class RollingStorm:
    def __init__(self, fleet: Fleet) -> None:
        self.fleet = fleet
        servers = defaultdict(list)
        for disk in fleet.cluster.list_disks().values():
            servers[disk["server"]].append(disk["id"])
        self.waves = itertools.cycle(servers.values())
        self.flagged_waves: list[list[str]] = []
        # The unflagged disks at each poll of the latest storm.
        self.healthy_counts: list[int] = []

    def replace_drained_waves(self) -> None:
        cluster = self.fleet.cluster
        disks = cluster.list_disks()
        for wave in list(self.flagged_waves):
            if not any(disks[disk_id]["extent_count"] for disk_id in wave):
                cluster.run("disk", "undrain", *wave)
                self.flagged_waves.remove(wave)
        flagged_ids = self.list_flagged_disks()
        queued_count = sum(disks[disk_id]["extent_count"] for disk_id in flagged_ids)
        if (
            queued_count < QUEUED_EXTENTS_PER_DISK * len(disks)
            and len(self.flagged_waves) < ROLLING_SERVER_COUNT
            and (wave := next(self.waves)) not in self.flagged_waves
        ):
            cluster.run("disk", "drain", *wave)
            self.flagged_waves.append(wave)
        self.healthy_counts.append(len(disks) - len(self.list_flagged_disks()))

    def list_flagged_disks(self) -> list[str]:
        return [disk_id for wave in self.flagged_waves for disk_id in wave]

    def complete_drains(self) -> None:
        flagged_ids = self.list_flagged_disks()
        self.fleet.cluster.wait_until_drained(flagged_ids)
        self.fleet.cluster.run("disk", "undrain", *flagged_ids)
        self.flagged_waves.clear()

    @contextlib.contextmanager
    def flag_waves(self) -> Iterator[None]:
        """Afterwards, about as many disks hold data as were healthy, and as unevenly."""
        is_stopped = threading.Event()
        self.healthy_counts.clear()

        def replace_waves_repeatedly() -> None:
            self.replace_drained_waves()
            while not is_stopped.wait(POLL_INTERVAL):
                self.replace_drained_waves()

        with ThreadPoolExecutor() as executor:
            flagging = executor.submit(replace_waves_repeatedly)
            try:
                yield
            finally:
                is_stopped.set()
            flagging.result()
        self.complete_drains()
