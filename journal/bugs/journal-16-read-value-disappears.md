# A value that a read returned disappears after two faults (partly open)

**Superseded** by [reads that return only saved versions](../reads-return-only-saved-versions.md), which drop an assumption of the proof below.

**Found by** the simulation ([seed 37625](../rollback-limits.md)); an independent tester (a model) of faulty
media confirmed it on real processes.

**Symptom.** An unacknowledged write reaches disks A and B, and a read returns it. After one of these pairs of faults,
the next read returns the older value, which C holds.

| Faults | An intact copy is left | State |
|---|---|---|
| A is rolled back, and B is offline for over 10 s | Yes | Fixed |
| A restarts, and B, which holds an undecided ballot, is skipped and returns | Yes | Fixed |
| Each of A and B dies, is rolled back or corrupts the block | No | Open |

**Cause.** A version is visible with two holders, and the third disk knows nothing of it.

## Fixes

**The union rule waits for an offline member of `current`**, until it returns or is `failed`. This reverses the choice
of [rollback-limits](../rollback-limits.md), where a timeout decided. Spin's search with a rollback and an outage now
checks `no_inversion`. The first attempt also waited for the disks that a rebuild of the map had missed, and four tests
of map recovery failed; there the operator has already decided, so the wait does not apply.

**The union rule uses a ballot** if it does without a member of `current`, because a `failed` disk can return too.
`union_copy_needs_ballot` is the counterexample in Spin. A sole survivor has no majority and still copies, which was
[made safe later](union-rule-after-takeover.md).

**Tests.** `SynchronizationTest.KeepsVisibleWriteAcrossRollbackBesideOutage` and
`TakeoverTest.ReadSurvivesTheReturnOfAFailedMemberWithAnUndecidedBallot` fail without them.

**Cost.** Availability: if a server restarts while another is down, the extents that they share are neither served nor
repaired until that one returns or the operator runs `evac disk fail`. That includes a power loss from which one server
does not return. It was 10 s. Beside a failed disk, a rolled-back one rewrites each block of an earlier owner that it lacks
on both members; not measured. Disk locations gain a tagged field.

## A second symptom

The model below predicted it, and real processes then showed it in 10 of 10 runs. An abandoned write reaches only C, which then is offline.
The next owner reads the older value, and its ballot discards the write on A and B. Both die, and C serves the discarded write. With one
lost disk, or none, the block stays unchanged.

`test_read_stability.py` has an expected failure for each symptom.

## No complete fix exists

Let v1 be acknowledged, and v2 overwrite it, with any number of rounds and of stored versions. Stop the writer after k of the n steps before
its acknowledgement, drop the messages in flight, and let another owner take over.

- Let Q(k) be what that owner reads from A and B while C and the map are unreachable. The read must complete, because an acknowledged
  write stays readable across the crash of one server, and I/O continues without the map.
- Let S(k) be what C serves once A and B are lost. It must serve, because an acknowledged write survives two lost replicas. Whether that read
  took place is known only to A, B and a gateway that can have restarted.

Both are v1 for k = 0, and v2 for k = n. A step changes one process, so it changes at most one of Q and S. Hence Q(k) and S(k) differ for some k.

| Changes first | Wrong answer |
|---|---|
| Q | A read returns v2, and a later one v1. |
| S | The owner reads v1, and the former writer's v2 replaces it. |

A protocol can choose the row, but cannot avoid both. This argument is a model's; Spin has checked only the following designs.

## Designs that were tried

`spec/check.sh --only MODEL=survivor --trace` prints the counterexamples. With one lost disk, the present protocol is safe in that model.

| `DESIGN` | Rule | Result |
|---|---|---|
| `THREE_COPY_READ` | A read writes back to all three members before it returns. | With one server down and no disk lost, a block is unreadable. A and B cannot tell whether it was acknowledged. |
| `COMMIT_MARK` | A second round marks v2 before the acknowledgement, and only an unmarked version needs three holders. | A write during the outage of one server has overwritten v1 on A and B, so the block is unreadable. With three servers, that lasts for the whole outage. |
| `INTENT_RECORD` | A first round stores only the intention to write on all three. | After an abandoned write and two lost disks, C must refuse v1, although it is the acknowledged value. |
| `TWO_VERSIONS` | Replicas store v2 beside v1, and serve v1 until a second round. A sole survivor serves v2. | No read returns an older value (271 states), but the second symptom remains. |
| The same with `SURVIVOR_ROUND=2` | A sole survivor serves v1 unless it has the second round. | The first symptom remains. |

The first was also built, with `is_saved` instead of `is_visible` in `ReadAttempt`. After the kill of one of three or of five servers,
an acknowledged block got no reply within 10 s, and two of the five `ClientStallTest` cases failed. The unchanged build passes all of these.
A reader could have the member replaced, but only with a controller and a spare server.

Recording the read in the map was rejected on paper: the read then waits for etcd, and C must refuse v1.

## Decision

The protocol stays. `TWO_VERSIONS` is a partial fix that **was modelled, but not built**. It would make these histories linearizable, and
leave the change of an owner's block. No variant with one stored version achieves even that: just before the last member stores v2, the
other two can return only v2, and it only v1.

It needs a second live slot for each block in the index, the journal and the space accounting, both versions in tables, digests, ballots and floors, and
a second journal commit in every write. Every write would depend on that new code, for a fault that needs an unacknowledged write, a read
that the third member misses, and the loss of both other disks before that member has synchronized.
