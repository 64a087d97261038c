"""A storm without an end: disks are flagged in turn, and each returns once it is empty."""

import contextlib
import itertools
import threading
from collections import defaultdict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

from cluster import POLL_INTERVAL
from fleet import MAXIMUM_FLAGGED_COUNT, Fleet

# The next disk is flagged while this much work is left, so that no target runs out of moves.
QUEUED_EXTENTS_PER_DISK = 2


class RollingStorm:
    def __init__(self, fleet: Fleet) -> None:
        self.fleet = fleet
        servers = defaultdict(list)
        for disk in fleet.cluster.list_disks().values():
            servers[disk["server"]].append(disk["id"])
        # Like the disks of a firmware batch, consecutive ones are in different servers.
        self.disk_order = itertools.cycle(itertools.chain(*zip(*servers.values())))
        self.flagged_ids: list[str] = []
        # The unflagged disks at each poll of the latest storm.
        self.healthy_counts: list[int] = []

    def replace_drained_disks(self) -> None:
        cluster = self.fleet.cluster
        counts = {key: disk["extent_count"] for key, disk in cluster.list_disks().items()}
        if drained_ids := [disk_id for disk_id in self.flagged_ids if counts[disk_id] == 0]:
            cluster.run("disk", "undrain", *drained_ids)
        remaining_ids = [disk_id for disk_id in self.flagged_ids if disk_id not in drained_ids]
        self.flagged_ids = remaining_ids.copy()
        while (
            sum(counts[key] for key in self.flagged_ids) < QUEUED_EXTENTS_PER_DISK * len(counts)
            and len(self.flagged_ids) < MAXIMUM_FLAGGED_COUNT
            and (disk_id := next(self.disk_order)) not in self.flagged_ids
        ):
            self.flagged_ids.append(disk_id)
        if new_ids := self.flagged_ids[len(remaining_ids):]:
            cluster.run("disk", "drain", *new_ids)
        self.healthy_counts.append(len(counts) - len(self.flagged_ids))

    def complete_drains(self) -> None:
        self.fleet.cluster.wait_until_drained(self.flagged_ids)
        self.fleet.cluster.run("disk", "undrain", *self.flagged_ids)
        self.flagged_ids.clear()

    @contextlib.contextmanager
    def flag_disks(self) -> Iterator[None]:
        """Afterwards, about as many disks hold data as were healthy, and as unevenly."""
        is_stopped = threading.Event()
        self.healthy_counts.clear()

        def replace_disks_repeatedly() -> None:
            self.replace_drained_disks()
            while not is_stopped.wait(POLL_INTERVAL):
                self.replace_drained_disks()

        with ThreadPoolExecutor() as executor:
            flagging = executor.submit(replace_disks_repeatedly)
            try:
                yield
            finally:
                is_stopped.set()
            flagging.result()
        self.complete_drains()
