# A value that a read returned disappears after two faults (partly open)

**Found by** the simulation ([seed 37625](rollback-limits.md)); an independent tester (a model) of faulty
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
of [rollback-limits](rollback-limits.md), where a timeout decided. Spin's search with a rollback and an outage now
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

## Why the rest stays open

Let v1 be acknowledged, and v2 overwrite it. A replica keeps one version, and a write takes one round.

1. v2 is on all three and acknowledged. The machine with C and the writer then crashes. By promise 1, a read returns v2
   from A and B, even if no controller or spare server is available.
2. As 1, but v2 never reached C. A and B are in the same state, so the read returns v2, and nobody else learns of it.
3. After 2, A and B die, and C returns with v1.
4. v2 is never written. A and B die, and C returns with v1. C and the map are in the state of 3.

The argument assumes only that the acknowledgement of 1 does not wait for a second message to A or B, and that the read of 1 does not
wait for C or the map. It holds for any rule of reads and synchronizations, and any record that A and B keep, because both die.

So C either serves v1 in 3, or serves nothing after any loss of two disks, which would leave the last copy of every
acknowledged block unrepaired. The corrupt cases have such a twin too: v2 reached only B and was corrupted there, while A
died or restarted. Refusing v1 then lets an abandoned write destroy an acknowledged block, which was
[engine-5](engine-5-corrupt-unacknowledged-copy.md).

| Escape | Verdict |
|---|---|
| A read waits for the third member unless a writer has said that the version is saved | In 2, the crash of one machine makes an acknowledged block unreadable, against promise 1. So does a write that a full disk refuses. |
| The read first records the version in the map | The same while etcd elects a leader or is down, and a map change for each block that is read during an outage |
| Replicas keep v1 and serve it until a second round, before the acknowledgement, marks v2 as saved | Breaks no promise. It replaces the write protocol, the index, the journal and ballots, and was not attempted. |
| Writers tell the replicas afterwards which versions are saved, and only a read of another one records it in the map | In 1, the message is lost with the writer, so that read still needs etcd. Worse, C must then refuse v1, which is the last acknowledged value in 3. |
| A first round stores only the intention to write on all three | Needs no second slot, but C must refuse v1 after an abandoned write and two lost disks, although acknowledged writes must survive those |

So no fix exists while a write takes one round. The only one that remains is the third of these, which would double the journal commits of
every write.

`test_read_stability.py` is expected to fail for the loss of both disks.
