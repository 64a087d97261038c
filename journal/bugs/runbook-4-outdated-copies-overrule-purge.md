# Three outdated copies overruled a purge

**Found by** an independent tester (a model) of the runbook.

**Symptom.** A volume's three disks were replaced one after another, and it was overwritten and purged. After a loss of the map, with the
replaced disks running, a plain `map reconcile` served the overwritten blocks.

**Cause.** Three holders of every extent counted as proof that the purge was from a rolled-back map, even on removed disks.

**Fix.** They now only prevent freeing: the volume goes to the trash for 100 years, as in [lineage-1](lineage-1-purged-volume-is-served.md).
Removed disks do not count.

**Rejected on paper.** Omitting only failed disks. One that was replaced after its grace period is not recorded as failed.

**Tests.** Both of `OutdatedHolderTest` fail without the fix, and the tester's script passes on real processes.
`PurgeThatOneRebuildHasOverruledFreesNothingInTheNext` had expected such a volume to be served. It now expects it in the trash, restores it, and continues as before.

**Cost.** A volume that only a rolled-back map has purged needs `volume restore` if that map is lost too. No format changes.
