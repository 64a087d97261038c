# A rejoining disk revived a discarded write

**Found by** an independent tester (a model) of recorded histories.

**Symptom.** A write reached one disk, whose extents were then repaired elsewhere. The disk returned as
the target of a drain, and a later move spread the write over zeros that the next owner had acknowledged.

**Cause.** A disk that never saw the entry that excluded it kept its blocks, and the takeover had settled
the volume without them. A rollback to its former membership did the same.

**Fix.** The entry records the epoch at which each member joined. A disk whose replica or stored entry is
older drops the extent before it stores the new entry, and refuses such an offer. If it is already in
`current`, it was rolled back, and counts as salvaged so that its empty replica proves nothing.

A stale stored entry cannot drop a write of the new membership, because every write waits for a journal
commit that follows the entry's record.

**Tests.** `rejoin_test.cc`: restart, pause and rollback fail without the fix.

**Cost.** A tagged field of up to three disks and epochs in each entry that has moved. Moves from before
the upgrade have none, and a disk without a stored entry (salvaged, or out of record space) keeps its blocks.
