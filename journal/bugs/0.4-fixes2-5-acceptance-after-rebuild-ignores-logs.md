# After a rebuild, an acceptance ignored the missing logs of other members

**Found by** an independent tester (a model), on real processes.

**Symptom.** Three servers crash, and etcd loses its data. One ring is damaged, and two flash devices are late. After the rebuild, `accept-salvage` succeeded without `--force`, and 64 of 64 acknowledged overwrites were lost although the devices returned.

**Cause.** The acceptance checked only the members of the disk's replicas, and a rebuilt entry names no salvaged disk.

**Fix.** It also checks the members of the entries that the disk stores.

**Test.** `SalvagedRebuildTest.AcceptanceChecksTheMembersOfTheStoredEntries`, with an absent member in place of a missing log.

**Cost.** The acceptance waits for absent members of those entries, or for `evac disk fail`.

**Still open.** A disk that has lost its journal stores no entry, so its acceptance after a rebuild checks no member.
