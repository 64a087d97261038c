# The size of an extent omitted its retained versions (drains-2, drains-3, drains-15)

**Found by** an independent tester (a model), on real processes.

| Symptom | Cause |
|---|---|
| Writes filled the repair reserve of a full disk, or waited up to 30 s for `ENOSPC` and changed their entry 160 times. | The replacement of a full member capped the size at the extent size, although snapshots allow eight times that. It chose a target that was too small, and the move was cancelled again. |
| A disk of the advised size did not unblock the drain of a reserved volume with snapshots. | The size was the greater of all data and the reservation, although retained versions add to a reservation. |

**Fix.** `ReplicaCaller::query_extent_size` returns the greater of the heads and the reservation, plus the retained versions. The replacement caps only the growth that it adds.

**Tests.** `RetainedVersionTest.RefusedWriteStartsNoMoveToADiskThatIsTooSmallForThem` and `BlockedDrainCountsThemBesideTheReservation`.

**Cost.** The size is too high by the trimmed blocks of a reserved extent whose data a snapshot retains. The exact count would need a further field in every table.
