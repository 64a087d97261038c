# Replicas that lagged behind a fence confirmed a refusal (traces-1)

- **Found by** an independent tester (a model) of recorded histories.
- **Symptom.** Wrong answer. A write got `EPERM` after `volume fence`, and another host later read its bytes. Two slow members had lost
  the controllers and the third member.
- **Cause.** The third member refused the write, and the other two settled the block while they were storing it. They still had the
  writer's generation, so their ballot lay below the write and discarded nothing.
- **Fix.** A settlement names its generation, and proves a discard only if that is above the writer's. The outcome is otherwise unknown.
- **Test.** `RefusedWriteTest.ReplicasThatLagBehindTheFenceDoNotConfirmARefusal` fails without the fix.
- **Cost.** One tagged field.

A recorded history also had a write to a shared volume that took 5 s to fail during `volume fence`. A replica that is fenced while it
stores a write reports a conflict, which the writer took for a [write fence](history-6-fence-fails-shared-write.md), and waited for. It
now ends at once. `RefusedWriteTest.SharedWriteThatAFenceInterruptsEndsAtOnce` fails without that.
