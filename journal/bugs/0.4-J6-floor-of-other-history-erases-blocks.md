# A rebuild took the writes of one history for outdated

**Found by** a simulation that was written to try a suspicion of [an earlier entry](merging-2-repeated-growth-loses-writes.md) (J6).

**Symptom.** etcd is rolled back, the three servers of the later history are marked as failed, and both histories grow a volume and write the new extent. The second raises its version floor.
One of the three servers returns for a rebuild. Its acknowledged block then read as zeros, and all three copies were freed. With two or three returning servers, the extent had two histories, which is why earlier attempts showed nothing.

**Cause.** The floor does not erase the block. Its fence raises the epoch, so the second history has the later entry. The rebuild took the first for outdated, because a member "had left the extent":
the rolled-back map listed the two absent disks as failed and empty.

**Fix.** Only a present or removed disk proves that it has left. Even that does not count if the later entry has a member that no transition since the first entry has added, which only another history explains.

**Test.** `DivergedFloorTest`, with none to three returning servers, and with etcd kept or emptied. It checks that the floor's fence has risen.

**Cost.** A copy that became outdated before format 3, and whose former peers are absent but not removed, now leaves its extent unconfirmed until its server is stopped for the rebuild.

## After a removal and a move

The rolled-back map has removed one of the absent disks, and has since replaced every member of its own extent. No member is foreign then, and the removed disk "had left the extent".
A simulation with nine servers showed it: the first history's copies counted as outdated, and the second was served without a report.

**Fix.** A removed member proves nothing if the later entry has member changes. In one history, those show the descent themselves.

**Test.** `ReplacedGrowthTest`.

**Cost.** As above, also for a copy whose former peers are removed, once its extent has moved in format 3 or later.
