# A rebuild served a purged volume's overwritten blocks

**Found by** an independent tester (a model) of the fix of [rebuilds-6](rebuilds-6-purge-of-reused-volume-id.md), which caused it.

**Symptom.** Two servers missed a volume's overwrite and purge, its third disk failed, and a later purge used the same key. After a loss
of the map, a plain `map reconcile` made the volume `ready`, with the overwritten data.

**Cause.** Without a member that had freed its copy, the rebuild assumed that the purge was of another volume with that id.

**Fix.** If the key has several ids, the evidence is ambiguous, so the volume is kept but not served: it goes to the trash for 100 years.
The usual retention would free a volume that nobody has purged.

**Test.** `VolumeWhosePurgeIsAmbiguousStaysInTheTrash` fails without the fix.

**Cost.** The operator must purge or restore such a volume. No format changes.
