# A restored image of etcd ended a lock

**Found by** an independent tester (a model), on real processes. It was suspected before (J4, A14).

**Symptom.** The map is rebuilt, a snapshot is locked for 60 s, and etcd is restored from an image from before the rebuild. `snapshot delete` succeeded after 12 s.

**Cause.** The first rebuild restarted the cluster time at the value on the disks. The second kept the image's leader record, which had the higher time of the earlier history.
A returning disk did the same: disks keep the revision of an unchanged value, so its higher time outranked that of the rebuilt map.

**Fix.** Every rebuild erases the leader record, and continues from the latest time on the disks plus 1 ms. The disks store that changed value with a revision of the new history.

| Option | Result |
|---|---|
| Shift each lock by the calendar time that it has left | Rejected by reasoning: a wrong clock at the rebuild would lock snapshots for decades. |
| Keep the leader's time if the image has the disks' revision base | Saves at most an hour, with a second rule. |

**Tests.** `SnapshotRetentionTest.ImageWithAHigherClusterTimeShortensNoLock` and `ReturningDisksWithAHigherClusterTimeShortenNoLock`.

**Cost.** A rebuild from a restored image now also prolongs locks by up to an hour.

## Disjoint rebuilds

Two incomplete rebuilds from disjoint servers, of which the second starts at a higher time, shortened a lock or an expiry that was set between them. A simulation showed it.

**Fix.** A record that comes from the disks gives each lock and expiry at least the time that it has left by the calendar. That is the option rejected above, with two bounds against a wrong clock:
the time from the snapshot's creation to that end, and the cluster time of the end. It never shortens anything, so a clock that is ahead leaves the former behaviour.
A clock for each history in each lock would need no calendar, but a new field that controllers of 0.4 do not maintain.

**Test.** `DisjointRebuildTest`.

**Cost.** A rebuild under a clock that is behind can restart a lock or an expiry.
