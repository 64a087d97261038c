# A migrated guest wrote after `volume fence` (connectors-6)

**Found by** an independent tester (a model) of clients and connectors.

**Symptom.** The source of a live migration quit before the guest had written on the destination. `volume fence` exited 0, the guest wrote afterwards, and its replacement got `EPERM`.

**Cause.** The volume had no owner, and the fence evicted only an owner. Any guest that had not written yet escaped it in the same way.

**Fix.** A fence always makes every token ineligible, as it already did for shared volumes. That removes the special case.

**Test.** `LiveMigrationTest.FenceStopsADestinationWhoseSourceHasReleasedTheVolume`. The eviction in `spec/ownership.pml` already needs no owner.

**Cost.** Options that were printed before the fence of a volume without an owner no longer write.

**The same cause elsewhere.** `volume revert`, `delete`, `rename` and `mirror demote` succeeded beneath such a guest. The record now lists the standbys, which those commands treat as owners
(`LiveMigrationTest.RevertAndDeletionWait*`). A killed destination needs a fence before them. Two options were rejected. Passing the ownership on at the source's release lets the dead host of a
cancelled destination keep other writers out for 60 s. The controllers' session reports are missing after a restart and in a partition.

**During the upgrade,** the new command reported a fence that a controller of 0.4 had not made. The response now says whether the controller ends all sessions, and the command fails otherwise
(`test_fence_without_owner_fails_at_a_controller_of_0_4`).
