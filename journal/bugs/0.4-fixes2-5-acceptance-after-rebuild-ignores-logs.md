# After a rebuild, an acceptance ignored the missing logs of other members

**Found by** an independent tester (a model), on real processes.

**Symptom.** Three servers crash, and etcd loses its data. One ring is damaged, and two flash devices are late. After the rebuild, `accept-salvage` succeeded without `--force`, and 64 of 64 acknowledged overwrites were lost although the devices returned.

**Cause.** The acceptance checked only the members of the disk's replicas, and a rebuilt entry names no salvaged disk.

**Fix.** It also checks the members of the entries that the disk stores.

**Test.** `SalvagedRebuildTest.AcceptanceChecksTheMembersOfTheStoredEntries`, with an absent member in place of a missing log.

**Cost.** The acceptance waits for absent members of those entries, or for `evac disk fail`.

## Without a journal

A disk that has lost its journal stores no entry, so its acceptance still checked no member. That was first known from reading the code, and then shown on real processes.

**Fix.** For such extents, the disk asks a controller (`check_salvage`). If one of them is unconfirmed, or unknown after a rebuild, every running disk counts as a member that misses a ring or has not reported yet.
Reading the members from the peers' stored entries would be exact, but needs every inventory.
Counting the absent disks too refused an acceptance beside any unrelated outage, which `SnapshotLossTest` showed. One that the entry does not name does not synchronize, and so keeps its ring.

**Test.** `test_salvage_without_entries_needs_force_beside_a_missing_log_after_a_rebuild`.

**Cost.** An unrelated missing log also refuses that acceptance.
