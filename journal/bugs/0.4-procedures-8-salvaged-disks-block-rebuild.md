# No command rebuilt a map whose disks were all salvaged

**Found by** an independent tester (a model), on real processes.

**Symptom.** etcd is lost, and all three servers have lost their flash devices in a crash. `map reconcile` waited for the running servers, also with `--allow-incomplete`, and `accept-salvage` needed the map.

**Cause.** A rebuild ignored the whole inventory of a salvaged disk, although a lost write log leaves its records intact.

**Fix.** A salvaged disk supplies its records, but is no holder. `map reconcile --allow-incomplete` then gives a map with unconfirmed extents, `accept-salvage` works, and the next `map reconcile` confirms them.
The plain command says how many running disks are salvaged.

**Test.** `SalvagedRebuildTest`.

**Cost.** None.
