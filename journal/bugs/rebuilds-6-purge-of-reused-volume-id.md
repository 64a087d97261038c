# A purge in a rolled-back map destroyed another volume with the same id

**Found by** an independent tester (a model) of map rebuilds.

**How it showed.** Outdated servers created and purged a volume, and the map was rebuilt from them. When two servers of the true
history's volume with that id returned, `evac map reconcile` purged it.

**Cause.** A purge key has the creation id of its last purge, but only the ids of earlier ones. Only three holders of every extent
overruled such an id.

**Fix.** An id alone counts only if each extent with data has a member that is present without a copy, or was removed.

**Test.** `DivergedRollbackTest.PurgeOfAnotherVolumeWithTheSameIdFreesNoData`, which failed without the fix.

**Cost.** A rebuild [returns a purged volume to the trash](lineage-1-purged-volume-is-served.md) if one disk missed the purge, a later purge has used the same key, and both other members of
one of that disk's extents are absent. The operator must purge it again.
