# One corrupt block cost its whole extent when the draining disks died

**Found by** an independent tester (a model) of durability. The fix of media-2 caused it, and no release has it.

**Symptom.** A move waited for one corrupt block, and its sources died. The other 63 blocks were on healthy disks,
but returned errors, and `status` reported a lost extent.

**Cause.** The union rule needs an answer of each copy set, and nothing showed that the new members had all else.

**Fix.** A new member stores the unreadable versions as lost blocks, and is then verified until a write set can
have lacked it. Such a member stands for a copy set whose disks have all failed. The cutover still waits while a
source that retains the block is not `failed`.

**Failed attempt.** At first the controller asked only `current` for the size of the extent, so the repair
often could not be planned.

**Tests.** `BlockedMoveTest`. The rule is not in the Spin model.

**Cost.** One tagged field in the table response. A source that is `failed` and later works again has been replaced
by then, and frees the blocks that it could not read. To bound that, the extent still waits for its sources or for
`volume accept-loss` if most of its blocks were unreadable. It also does if all new members restart between the
death of the sources and the cutover.
