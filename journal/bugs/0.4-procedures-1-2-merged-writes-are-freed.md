# Writes that a rebuild had taken in were freed

**Found by** an independent tester (a model), on real processes.

**Symptom.** A rebuild from outdated servers has missed writes. One of their three servers returns, and `map reconcile` takes its copy in. That server crashes before the
others have copied from it (procedures-1), or its disk is destroyed (procedures-2). All copies of the writes were then freed. The volume read old data, and `fsck` passed.

**Cause.** The holder got a copy set with two outdated members, and any two members of a set are its witness. The entry's origin named the holder at once, so the
other two holders freed their copies when they returned.

**Fix.** The holder's own copy sets become [merged sets](../../docs/reference/map-format.md#merged-sets) of the entry, with their absent members. The origin is then true from its
commit on: the members have every write.

| Option | Result |
|---|---|
| A retained set of the holder and two removed disks, as the tester proposed | Not enough: all three of `current` are a witness of every set. Spin shows that, and that the other holders still free their copies. |
| That set as `current`, as `accept-loss` does | Needs no new field, but a destroyed holder makes the extent lost although two intact copies return. Rejected by reasoning. |
| Record the origin at the cutover | The returning holders would stop the cluster for another rebuild, and the cutover would have to carry the origin. Rejected by reasoning. |
| The holder's real sets, and a flag that ends the shortcuts through `current` | Chosen |

The merge of two histories by `accept-loss` had the same mistake, and now gives each holder a set of its own. `check_safe_to_fail` and `min_copies` read the copy sets, so they see the merged ones.

**Tests.** `InterruptedMergeTest`, `spec/merge.pml`, and the `CrashSeeds` of `SuccessiveRecoveryTest`, of which 2 of 100 fail on release 0.4.

**Cost.** One returned holder no longer suffices while the other two are offline: the extent waits for a second one, or for `evac disk fail`. A server of release 0.4
ignores the flag, so a rebuild during a rolling upgrade keeps the window of procedures-1 on those servers.
