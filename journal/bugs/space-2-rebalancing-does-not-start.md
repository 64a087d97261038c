# Rebalancing did not relieve a full member or an overcommitted disk (space-2)

**Found by** a developer (a model), in the run of [space-1](space-1-evicted-substitute-is-never-retried.md) and by reading.

**Symptom.** `reservation_at_risk` stayed, and a reserved volume got `ENOSPC` 34 s after the last fault, while another disk had room.

| Cause | Fix | Test that fails without it |
|---|---|---|
| A repair had [taken reserved space](operator-6-reserved-volume-in-outage.md). Rebalancing is to restore that, but started only at a difference of 20%. | An overcommitted disk starts it | `StartsAtNarrowGapIfDiskCannotHoldItsReservations` |
| The shortfall counted only absent, flagged and evicted members. For an extent that was blocked by a full member's missed writes, `evac status` named no capacity to add, and rebalancing did not start. | That member counts | `BlockedExtentCountsAsShortfallOfItsFullMember` |

**Cost.** More rebalancing in these two states. No format changes.

**Left.** Rebalancing still stops at a difference of 5% or two extents, which is a quarter of a disk in that run.
