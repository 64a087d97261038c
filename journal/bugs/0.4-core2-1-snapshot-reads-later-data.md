# A snapshot returned blocks that were written after it (core2-1)

**Found by** an independent tester (a model) of the core, from reading the code.

**Symptom.** A machine with a gateway and a storage server crashed, and the restarted application read its blocks and the holes beside them. From 20 s later, a sequential read of the
live volume made the next read of a snapshot return later data instead of zeros. `volume revert` then kept those blocks, and `fsck` passed.

**Cause.** The read-ahead cache took an equal version as proof of equal contents. A hole has the extent's floor as its version. The concurrent ballots of different
blocks have one version, and the floor rises to those of the holes. So the snapshot's hole had the version of the cached head.

**Fix.** `is_same_record` also compares the layer, and whether the block has data. The shared scan of a copy had the same comparison, and uses it too.
`fetch_version` compares only records at one address, so it needs no change.

**Test.** `SnapshotReplicaTest.PrefetchedHeadIsNotServedForAHoleWithItsVersion`.

**Cost.** None.
