# One corrupt block cost its whole extent when the draining disks died

**Found by** an independent tester (a model) of durability. The fix of media-2 caused it.

**Symptom.** A move waited for one corrupt block, and its sources died. The other 63 blocks were on healthy disks,
but returned errors, and `status` reported a lost extent.

**Cause.** The union rule needs an answer of each copy set, and nothing showed that the new members had all else.

**Not fixed.** The extent waits for a source to return, or for `volume accept-loss`. No stored block is freed
meanwhile.

**Failed attempt.** A new member stored the unreadable versions as lost blocks, and then stood for a copy set whose
disks had all failed. The move cut over, so a source that returned intact freed the last copies of those blocks
([merging-1](merging-1-returning-source-frees-last-copies.md)). The attempt was reverted.

**Untested idea.** Serve the other blocks from the new members, but keep the failed sources as members until the
unreadable blocks are copied, overwritten or given up.
