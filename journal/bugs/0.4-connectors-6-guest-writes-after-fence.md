# A migrated guest wrote after `volume fence` (connectors-6)

**Found by** an independent tester (a model) of clients and connectors.

**Symptom.** The source of a live migration quit before the guest had written on the destination. `volume fence` exited 0, the guest wrote afterwards, and its replacement got `EPERM`.

**Cause.** The volume had no owner, and the fence evicted only an owner. Any guest that had not written yet escaped it in the same way.

**Fix.** A fence always makes every token ineligible, as it already did for shared volumes. That removes the special case.

**Test.** `LiveMigrationTest.FenceStopsADestinationWhoseSourceHasReleasedTheVolume`. The eviction in `spec/ownership.pml` already needs no owner.

**Cost.** Options that were printed before the fence of a volume without an owner no longer write.

**Still open.** `volume revert` succeeds beneath such a guest, which can then read the reverted blocks but not write. Passing the ownership to the destination at the source's release
would end that, but a cancelled destination sends no release, so its dead host would own the volume for 60 s.
