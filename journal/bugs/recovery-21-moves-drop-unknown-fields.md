# A move dropped the unknown fields of an extent's entry (recovery-21)

**Found by** an independent tester (a model) of recovery and upgrades.

**How it showed.** A tagged field that was added to an entry in etcd, as a later release would, was gone after a drain.

**Cause.** `ExtentEntry` had no place for unknown fields.

**Fix.** Entries and joins keep them, also through transitions and cutovers.

**Test.** `EntryLineageTest.MoveKeepsUnknownFields`. The tester's script passes on real processes.

**Cost.** 24 bytes of memory for each entry and join.
