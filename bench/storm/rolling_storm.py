"""A storm without an end: whenever a flagged server is empty, it returns and another is flagged."""

import contextlib
import itertools
import threading
from collections import defaultdict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

from cluster import POLL_INTERVAL
from fleet import ROLLING_SERVER_COUNT, Fleet


class RollingStorm:
    def __init__(self, fleet: Fleet) -> None:
        self.fleet = fleet
        servers = defaultdict(list)
        for disk in fleet.cluster.list_disks().values():
            servers[disk["server"]].append(disk["id"])
        self.waves = itertools.cycle(servers.values())
        self.flagged_waves: list[list[str]] = []

    def replace_drained_waves(self) -> None:
        cluster = self.fleet.cluster
        disks = cluster.list_disks()
        for wave in list(self.flagged_waves):
            if not any(disks[disk_id]["extent_count"] for disk_id in wave):
                cluster.run("disk", "undrain", *wave)
                self.flagged_waves.remove(wave)
        new_ids = []
        while len(self.flagged_waves) < ROLLING_SERVER_COUNT:
            if (wave := next(self.waves)) not in self.flagged_waves:
                self.flagged_waves.append(wave)
                new_ids += wave
        if new_ids:
            cluster.run("disk", "drain", *new_ids)

    def complete_drains(self) -> None:
        flagged_ids = [disk_id for wave in self.flagged_waves for disk_id in wave]
        self.fleet.cluster.wait_until_drained(flagged_ids)
        self.fleet.cluster.run("disk", "undrain", *flagged_ids)
        self.flagged_waves.clear()

    @contextlib.contextmanager
    def flag_waves(self) -> Iterator[None]:
        """Afterwards, as many disks hold data as were healthy, and as unevenly."""
        is_stopped = threading.Event()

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
