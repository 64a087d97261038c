# `accept-loss` listed nothing after all three disks were shown as failed (client-18)

**Found by** an independent tester (a model) of the clients.

**How it showed.** Right after `disk list` had shown the three disks of an extent as `failed`,
`volume accept-loss` exited 0 with an empty list, in 18 of 60 trials.

**Cause.** No outdated cache, as was first suspected: the listing took `failed` from a heartbeat,
and `accept-loss` from the map, which the leader changes a moment later.

**Fix.** A disk is `failed` only once the map records it, and `offline` until then. Letting
`accept-loss` consult heartbeats would not do, because another controller can answer it.

**Test.** `VolumeCommandTest.ExtentIsLostOnceItsDisksAreListedAsFailed`.

**Cost.** Without a leader, a dead disk stays `offline` in the status.
