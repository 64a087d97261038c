# A full cluster moved whole extents into one rack

**Found by** an independent tester (a model) of site failures, on real processes.

**Symptom.** Twelve servers in four racks were 69% full. One rack stayed down beyond the grace period, so the repair filled the
other three. It then returned empty. After 8 s of 40 writes a second, 66 to 73 of 472 extents had all three copies in it, and its
loss destroyed 243 of 1,416 MiB. Adding disks to one rack of a full cluster had the same effect, on 42 extents.

**Cause.** A write of a new block replaces all full members of its extent at once, and the old blocks follow. A shared rack was
only a cost in placement, and three copies in one rack cost one more than two.

**Fix.** `Placement::can_join` rules such a set out, for every caller: a client's replacement, the leader's completion of it, a
repair, and a new or reserved volume. The write gets `ENOSPC`.

| Option | Verdict |
|---|---|
| Check only in `ReplicaReplacer::choose_set_with_space` | Too narrow. If a target in a second rack fills up during the copy, the leader chooses again, and a reservation takes the same racks. |
| Never lower the number of racks for space | It refuses writes while two racks have room, although two racks survive the loss of one. |
| Forbid one rack in every cluster of two | The outage of either rack would stop all writes. With two racks, only a lack of space is ruled out as the reason. |
| Let a repair of a last copy end in one rack | It gains copies if all other racks have exhausted even their repair reserve. Rejected, because the [confirmation of the map](../restored-etcd-waits-for-every-write-set.md) relies on write sets that span two racks. |

**Tests.** `PlacementTest.FullMembersAreNotAllReplacedInOneRack` and the three tests after it.

**Cost.** Free space in a single rack takes at most two copies of an extent. With three racks, no volume can be created while two are down.
