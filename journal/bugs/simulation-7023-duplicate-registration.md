# A duplicate registration brought a dead disk back online

**Found by** the cluster simulation, in seed 7023 at `b131100`, and in one of 3,000 seeds on a later commit.

**Symptom.** The map recorded a dead disk as online, and no server served it. In the second seed, five extents stayed at two copies.

**Cause.** A registration is hedged to several controllers. The disk died just after the first one had committed, the map recorded
the failure, and the server closed the disk. A duplicate then set it online. The server still sent heartbeats, but none
that mentioned the disk, so it became neither offline nor failed.

**Fix.** The request has the revision of the shard's view, as a tagged field. A failed disk stays failed if its record is newer than
that and names the same shard instance. Marking a disk offline when heartbeats omit it was not tried: they also omit a disk whose
registration is unanswered.

**Test.** `DelayedRegistrationTest` delays a server's hedged requests, and fails without the fix. Its first version sent the duplicate
itself, and so passed although the server did not set the field. It was not repeated on real processes.

**Cost.** If a failed disk is added again while its record changes, its shard registers all its disks again. Servers and controllers of
earlier releases keep the bug.
