# Random volume ids

**Problem.** Ids came from a counter in the map. After a rollback of etcd, both histories gave their next volume the
same id, and disks key their blocks by it. `evac map reconcile` refused, and only one volume could be recovered.

| Option | Verdict |
|---|---|
| 32 random bits | No range is disjoint from the old ids, because rebuilds skipped up to 4.3 million each. |
| The creation id (128 bits) as the key | 16 bytes in every request and record, and the two problems of the next row. |
| 64 random bits | Every disk stores the purged ids as ranges, which would become an unbounded list. Several rules also use `id <= last id` to tell a purged volume from one that a lagging view lacks. |
| **A creation number and 32 random bits** | Ids ascend, and purge records hold ranges of numbers in their old encoding. Two volumes with one number collide with probability 2^-32. |

**Trap.** "An absent id up to the last one was purged" was safe for a reused id, because that id was present. With
random bits, the other history's volume is absent and can have the lower id. `was_purged_since_rebuild` therefore also
requires that no volume has its number. This was found by reading; no test has shown it.

**Deleted:** the random skip of an incomplete rebuild. The detection of two volumes with one id stays, because
migrated volumes can still have that.

**Tests.** `RandomVolumeIdTest` recovers both volumes in the scenario in which `ReusedVolumeIdTest`, with sequential ids,
gets the refusal. Scripted simulations inject sequential ids; random seeds and real processes use random ones.

**Costs.** An id takes 5 to 8 bytes instead of 1 to 3 in a record. After about 2 million creations or 32 rebuilds,
ids exceed 2^53, which JSON parsers with floating-point numbers round, so `--json` prints every id as a string. A type that
changed with the value would break a script only after years. Creations still share one counter.
