# `fence`, `delete` and `rename` succeeded while the writer continued (operator-9, operator-13)

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** `volume fence` printed that there was no owner. After `delete --force`, 198 of 198 writes were
acknowledged.

**Cause.** A request that named another owner than the record's counted as a duplicate. Deleting and renaming raised
the generation, but did not wait for the servers.

**Fix.** A mismatch is an error unless the named owner is fenced. All three commands share `wait_for_fence`; a purge
keeps the entries that it erases for this.

**Test.** `EvictionTest.FenceFailsIfItNamesAnotherOwner`, and the three tests
`EvictionTest.*FailsWhileServersCanAcknowledgeWrites`.

**Cost.** `delete` and `rename` exit 1 after 5 s if the servers of an extent are unreachable, although the map has
changed.
