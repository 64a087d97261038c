# A new connection got the size from before `volume grow`

**Found by** an independent tester (a model) of the clients and connectors.

**Symptom.** Through a gateway without controllers, `nbdcopy` copied 4 of 8 MiB and exited with 0.

**Cause.** Such an open confirmed the cached name with the first extent's replicas, but not the cached size.

**Fix.** These replicas return the size in their view, and the open takes the largest. `volume grow` waits briefly
until they know it. If a partition cuts off the gateway together with two of them, nobody on that side can know the
size. Preventing that would refuse either every growth during an outage of two servers, or every open without
controllers.

**Test.** `VolumeGrowthTest.OpenWithoutControllersHasTheGrownSize`.

**Cost.** A tagged field in answers to version queries. `volume grow` takes one more heartbeat.
