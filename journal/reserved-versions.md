# Shared volumes order their writes by reserved versions

This ends [audit-3](bugs/audit-3-fast-clock-revives-failed-write.md), [clocks-1 to clocks-4](bugs/clocks-1-4-clock-steps.md), the rest of
[audit-1](bugs/audit-1-shared-zeroing-skips-failed-write.md) and [blocks-4](bugs/blocks-4-queued-shared-trims.md).

## Problem

A shared write took a version above those that the members stored, and at least the wall time. A write that was in flight, or
whose only holder was absent, was ordered by the clock alone, so it could replace a later acknowledged write. Three
corrections of the clock each left such cases, and two of them caused losses of their own. A large trim skipped holes, which the same
write could fill. Three simulation tests expected these losses.

## Options

| Option | Result |
|---|---|
| A better estimate of the controllers' clocks | Any estimate is wrong just after a step or a pause. |
| Store each version on a majority first | Correct, but a second disk write in series. Earlier entries took this for the only way, which was wrong. |
| A primary assigns versions | One more hop, and a failover that needs the map |
| Reserve in memory; restarts and epochs jump to the map revision | Chosen. The version query already existed, and contention adds one round trip without disk access. |

## Changes to the first design

- **No client id.** The design was (revision, counter, client id), but a version has 128 bits. A rebuilt map's revision needs 52,
  and a counter that lasts while the map is idle about 43, which leaves a random id of about 30 bits. Contending clients choose equal
  counters, so the id would decide often. Instead a replica never gives one answer twice, and signs a counteroffer with its position,
  in 3 bits. Uniqueness is then a checked property (`unique_version`).
- **No wait for the view.** The design had a replica wait until its view included the proposal's revision. Views differ when the
  controllers stop, so one member's counteroffer could have stalled writes until they returned. The model needs only that the revision
  exists, and a client proposes only revisions from replicas. A client that lies can overwrite the volume anyway.
- **One rule for restarts and epochs**, applied at the first request. Entries do not record their revision, but the view's is at least that.
- **Stored versions are read once for each epoch**, not for each request. A request then names no blocks, and costs the same for a trim of 1 GiB.
- **Proposals advance by 2.** Each refused proposal advances the reservation by 1, so with the same step a client with a deep queue would
  never catch up after one refusal (reasoned).

## Wrong guesses

- "Two of `current` suffice, because a new epoch raises the reservation." Spin refuted it at depth 17: the leaving member and one
  lagging member answer an outdated client after the cutover. A reservation also needs two of `next`.
- "A proposal's revision must belong to its entry's epoch." Without that rule the search found no violation in 289,003 states.
  The weaker rule lets a client keep one counter for the volume instead of one for each extent.
- 17 of the first 300 seeds failed with too few copies, which looked like the monitor misjudging a trim's version. It was a bug of the new
  range record: a trim whose first block had a newer version read past the end of an array. No client had sent such a trim before.

## Trims and floors

A trim stores one range record for each extent, and no longer queries holes. Queued trims had filled small indices because all of them saw an
index that was not yet filling. Now the reservation reports a filling index before anything is stored, the trim waits, and a trim that has
its version is sent before later ones reserve theirs.

The controller compared a fence's version with its wall clock. The disk that asks for the fence now measures, on its monotonic clock, how long it has known the
trim. Without pressure from trim records, a shared extent gets no floor at all, because only a floor makes a delayed write fail.

**Overtaken writes ([history-6](bugs/history-6-fence-fails-shared-write.md)).** Under that pressure, a write to a hole whose requests went unanswered until a floor
overtook it got `EIO`. The floor has erased whether the write was read and then trimmed, or never arrived. The first case forbids a repetition and the second
an acknowledgement, so the client needs a witness.

| Option | Result |
|---|---|
| Keep the trimmed ranges in memory | Grows with the trims, which is the pressure that the floor relieves. |
| No floor above an outstanding reservation | One dead client stops reclamation for ever. |
| Remember the versions that were stored | Grows with the writes, and a wrong "stored" would lose a write. |
| **Remember the granted versions that no write has used** | Chosen. It grows only with the writes in flight, and forgetting one only costs the repetition. |

The client trusts only members that had granted the version before it sent the write. Another one can get the write first and the reservation afterwards.

What remains is a limit: the write has arrived and its block was trimmed, or a member has restarted or left. Deciding every such case needs one durable
record for each write until its client confirms the response. A client can stay cut off for any time, so those records are either unbounded or expire,
and a write whose record has expired has an unknown outcome again. Waiting does not help, because no later event restores the information.

## Figures

Lines of `src/`: 787 added and 249 deleted, without the 60 of `Version`'s kinds.

Measured once each through a gateway, with three servers on tmpfs, on a loaded machine. The new build was optimized for size and the old one for speed.

| Thin shared volume of 1 TiB | 0.3 | Reserved versions |
|---|---|---|
| Trim of the whole volume, in requests of 2 GiB | 1.6 s | 2.2 s |
| `nbdinfo --map` after that trim | 0.6 s | 20.7 s |

The second row was a regression: a version table expanded a range record into one entry for each block. Block status now asks for tables that carry
ranges, and evaluates one quorum for each segment between their bounds. Three runs each on a loaded machine then took 0.60 to 0.63 s, against 24 to 29 s before
and 0.37 to 0.58 s for 0.3. Synchronizations still list each block.
The same runs timed writes of one and of two alternating gateways, but their medians of 0.7 to 1.9 ms showed only the machine's load.
