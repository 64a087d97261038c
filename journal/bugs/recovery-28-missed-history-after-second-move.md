# Returning disks freed a history that a rebuild had missed

**Found by** a developer (a model), as the remainder of [recovery-26](recovery-26-unrelated-copies.md). A scripted simulation then
showed it; it was not run on real processes.

**How it showed.** Outdated servers ran on a rolled-back map, the others were marked as failed, and the map was rebuilt without
them. After one more move of the extent, the returning disks freed their acknowledged writes, and nothing was reported.

**Cause.** A rolled-back map issues the same epochs again. The only evidence of two histories was a member that had joined in one of
them, and it ended when that member left.

**Fix.** An entry lists the timelines that changed its copy sets, each with the epoch of its last change. A disk takes an origin as
proof only if the map's entry has the last change of the entry that the disk stores.

The same list ends a false refusal. `has_diverged` took a later entry of the same history for another one once a joined disk had
left it. Bounding that rule by the origin's epoch, as `compare_lineage` does, would have merged two histories by version.

**Rejected on paper.**

| Option | Flaw |
|---|---|
| A hash chain of the entries | Both histories can start the same transition at the same epoch, and a chain needs every link |
| Copying the map's timelines to the disks | Every start of a controller would write to all disks, and the list has no bound |
| Recording fences too | Any controller raises them, often, which would displace the changes that matter |

**Tests.** `MovedAfterRollbackTest` in tests/simulation/rollback_test.cc fails without the fix. tests/unit/map/entry_lineage_test.cc
has the rules.

**Cost and limits.** One tagged field with at most eight elements, two after the first move; memory and speed were not measured. If
eight timelines move an extent while a former member is absent, and the map is then rebuilt, that disk's copy counts as another
history. Moves before `evac upgrade finish` record nothing, because a controller of 0.2 would drop the field.
A [later fix](rebuilds-7-missed-history-without-member-changes.md) covers those, and [another](rebuilds-3-old-copy-stops-cluster.md) the eight timelines.
