# A rebuild never ended if devices had been formatted during an earlier loss of the map

**Found by** an independent tester (a model) of the operator's tools, with a random load. Release 0.4 has the bug too.

**How it showed.** Drives or flash devices are formatted while the map is lost, and keep the interim cluster's id. The first rebuild succeeds.
After a second loss, `evac map reconcile` printed "the map is being rebuilt" for ever, and each shard registered again once a second.

**Causes.** The recovery learns the interim ids from an open disk, and adopts another id whenever more disks are foreign than are open.

1. A disk that is bound to a ring on a device of the other id did not open under either id.
2. Each adoption restarts the shards, and the next census came about a second later. It counted no disk that was still opening, and it still counted the
   reports of the former shard instances. So disks that merely opened slowly also made the id alternate for ever, without any write log.

**Fix.**

1. During a recovery, a server opens a device of another id if a disk of the map's ids waits for the ring on it. Only disks of one cluster bind to
   each other. A shard that has already reported the device as foreign starts again. The write log stores the waiting disk's cluster id, because that entry outlives an adoption,
   and would otherwise admit the device to a foreign cluster.
2. A controller keeps an adopted id for 8 s, and twice as long after each further adoption, so the interval eventually exceeds the opening time.
   Once a census has favoured another id, no rebuild starts in that interval either.

**Rejected on paper.** Keeping the abandoned id as an interim id. A disk of a foreign cluster could then join.

**Tests.** `InterimFlashTest` fails without the first fix, and `InterimDiskTest.RebuildEndsAlthoughTheDisksOfBothIdsOpenSlowly` without the second, each with the other fix in place.
`MissingHostTest` covers the cluster id. The tester's script passes on real processes with disks and with flash devices, each with and without a restart of the servers.

**Cost.** No format changes. A rebuild with disks of two ids can take 8 s longer, or a few times the opening time of slow disks.
The interval is in one controller's memory, so it starts again if the command changes to another controller.
