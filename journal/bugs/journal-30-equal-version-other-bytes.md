# A write that reused a version was acknowledged and dropped (journal-30)

**Found by** the developers (models), and confirmed on real processes by an independent tester (a model) of
faulty media.

**How it showed.** A client in a virtual machine was saved, wrote a block, and was restored. Its next write of
that block succeeded, but reads returned the earlier write.

**Cause.** The version is a counter in the client's memory, and the store took an equal version for a repeated
request.

**Fix.** When a client's write finds its version stored, the store reads the block back. Equal bytes are
acknowledged, and a damaged slot is replaced. Other bytes are a conflict, which the client repeats with its
next version. Fencing the client was rejected: if the earlier write had reached only some replicas, they would
keep different bytes under one version for good, whereas the next version overwrites both.

**Test.** `WriteEvidenceTest`: `RefusesEqualVersionWithOtherContents`,
`AcknowledgesOneOfConcurrentWritesWithEqualVersion` and `RepeatedWriteReplacesSlotWithUndetectedDamage`.

**Cost.** A repeated write or write-back costs one disk read. No format changes.
