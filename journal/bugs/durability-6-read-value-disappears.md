# A value that reads had returned disappeared after one rollback

**Found by** an independent tester (a model) of durability. The first fix of engine-8 caused it, and no release has it.

**Symptom.** A read wrote a refused write back to a second disk, which was then rolled back. After a drain of the
first holder, 100 of 100 reads returned the older value.

**Cause, fix and cost.** Those of [durability-1](durability-1-refusal-record-excuses-rollback.md). Here a write-back
stored the version below the recorded refusal.

**Test.** That of durability-1; the rolled-back image is the same however the version was stored.
