# A partitioned gateway reported the size from before a growth (J19)

**Found by** an audit (a model) of the journal. `PartitionedGrowthTest` then showed it.

**Symptom.** A gateway and two members of a volume's first extent were cut off while the volume grew. A new connection got the former size.

**Cause.** One commit published the size, whether or not a read quorum of that extent could learn it.

**Fix.** A growth first commits an announcement, and commits the size only once no two members lack that. An open without controllers fails if the latest view that it sees
has an announcement. The controller withdraws it after 2 s without those members, and the leader withdraws one that a crash has left.

**Rejected.** Reporting the announced size: a session could write beyond the end of a volume whose growth is then abandoned.

**Test.** `PartitionedGrowthTest` and `VolumeGrowthTest.OpenWithoutControllersFails*`. The tests of missed growths now commit the size themselves, as release 0.4 did.

**Cost.** One more commit and heartbeat for each growth, which waits while two members of the first extent are unreachable and not `failed`.
