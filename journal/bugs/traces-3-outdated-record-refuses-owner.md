# A host got a false EPERM after its own write through another gateway (traces-3)

- **Found by** an independent tester (a model) of recorded histories.
- **Symptom.** A connection that was opened without controllers could not write, although no other host had owned the volume.
- **Cause, fix and cost.** Those of [exports-4](exports-4-outdated-record-refuses-owner.md), which is the same bug.
- **Test.** `DelayedWriteTest.OutdatedRecordRefusesAWriteOnlyAfterAnotherOwner`, which fails without the fix. The tester's script was not kept.
