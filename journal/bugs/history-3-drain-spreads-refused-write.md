# A drain spread a refused write

**Found by** an independent tester (a model) who recorded histories.

**Symptom.** A write that got `EPERM` after `volume fence` was read after a later drain, in 6 of 6 trials.

**Cause.** A lagging replica had stored it, and a synchronization copies the highest version of any member.

**Fix.** A copy stores a fenced version only if it is agreed, and otherwise takes the next source or settles the
block; see [ballots](journal-1-takeover-read-inversion.md). The check is made when the block is stored, because Spin
shows that checking the plan is too early.

Since [witnesses](../synchronization-with-witnesses.md), a copy stores a fenced version too. A writer therefore has the block settled
before it reports a refusal.

**Test.** `DrainAfterRefusalTest`.

**Cost.** One comparison of the tables for each copied block of an earlier generation.
