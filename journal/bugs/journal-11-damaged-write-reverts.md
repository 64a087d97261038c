# A damaged acknowledged write reverted silently (journal-11)

**Found by** the developers (models), and confirmed on real processes by an independent tester (a model) of
faulty media.

**How it showed.** The servers stopped within a second of a write, even by SIGTERM, and one bit flipped in
each copy. The block then read as its previous version, without an error.

**Cause.** A write into an armed slot was acknowledged after one request, and its journal record followed
within a second. Until then, recovery could not tell damage from a torn write.

**Fix.** Every write waits for the commit of its record, which is appended only when its slot is durable.
Armed slots are gone, except that the first opening reads those of an older release. On a hard disk a commit
now yields to clients for seven service times, so that more writes share it.

**Test.** `JournalTest.FailsReadOfWriteThatIsDamagedDirectlyAfterItsAcknowledgement`, and `WriteEvidenceTest`:
`AcknowledgedWriteWithErasedHeaderDoesNotRevert` and `TornWriteLeavesPreviousVersionAndIsStoredAgain`.

**Cost.** A lone write takes three device requests instead of one. On hard disks that halves the drain rate
and makes the write p99 four times as high, so the limits of the scheduling tests had to follow. No cluster
benchmark was repeated. The format is unchanged.

## Options

**Simulated** with `StormModel`: 30 `nearline` disks at the reference load for 60 s, one run each. The model
charges a full seek for the second journal copy, which is only 1/128 of the disk away.

| Evidence before the acknowledgement | Drain, MB/s per disk | Read / write p99 without a drain, ms | Verdict |
|---|---|---|---|
| None (release 0.2) | 16.3 | 26 / 53 | The bug |
| The slot header, written after the data | 10.6 | 37 / 107 | A damaged or lost header still reverts the write. |
| One journal copy, with the other one later | 10.3 | 31 / 101 | Damage to that copy reverts the write, unless armed slots stay as well. The later copy was not modelled. |
| Both copies; the commit goes first | 5.3 | 39 / 169 | At 1.3 times the load on one volume, the p99 was 4.7 s. |
| Both copies; the commit yields for four service times | 7.5 | 30 / 197 | That p99 was still 1.6 s during a drain. |
| **Both copies; it yields for seven** | 7.9 | 29 / 210 | Chosen: one write path, which also ends the journal overflow. |

Indexing a bad armed slot as corrupt costs nothing, but a write that tears on all three copies would then make
the acknowledged previous version unreadable.

## What remains

If both copies of the last journal page are erased, or lose their magic number or sequence, recovery cannot
tell that from a commit that never began. A write that release 0.1 or 0.2 acknowledged in its last second keeps
the old ambiguity.
