# Disks that were formatted without a map missed the next rebuild

**Found by** an independent tester (a model) of restarts and the operator's tools.

**How it showed.** Three servers with blank disks start while the map is lost, and join the rebuilt one. After a second loss,
`evac map reconcile` waits for them until they are restarted, although they run.

**Cause.** Their disks have the interim cluster's id, which the recovery adopts only once it has read other disks. A shard that had
registered before then kept reporting its disk as foreign, and never received the new record.

**Fix.** During a recovery, a registration that calls a disk of an adopted id foreign gets `conflict`, so the shard starts again.

**Test.** `InterimDiskTest`, which failed without the fix. The tester's script passes.

**Cost.** No format changes.
