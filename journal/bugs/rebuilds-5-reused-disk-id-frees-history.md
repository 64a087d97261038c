# A disk id that two histories had issued made disks free one of them

**Found by** an independent tester (a model) of map rebuilds on real processes, and by a developer (a model) in simulation.

**How it showed.** The true history and a rolled-back map each added a disk, which got the same id and joined the same extent. The disks of
the true history freed their writes when they returned after a rebuild. In simulation, they also did after a rebuild from all disks.

**Cause.** A common member, or a holder in a write set, was taken as proof of one history, and disks were compared by id.

**Fix.** A disk whose stored entry does not name its present id trusts no other id in it. The record of such a disk keeps the former
id. Two entries that both name a reused id are related only by their member changes, or if they have equal members.

**Test.** `ReusedDiskIdTest` in tests/simulation/rollback_test.cc. Its four cases failed without the fix.

**Cost and limits.** A tagged field in the disk's record, and one in a heartbeat's unassigned extents. After a rebuild that missed a
history, only the disks that get a new id keep its copies, so one copy can remain instead of three.
