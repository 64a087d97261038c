# A `client` certificate changed a snapshot through a lagging server (clients2-1, connectors-18)

**Found by** two independent testers (models), on real processes.

**Symptom.** A server was paused during `snapshot create --lock`. A client then sent it one write in the snapshot's layer, and the snapshot changed for good.
A server that had missed a snapshot also refused the honest writes of such a client until a controller returned.

**Cause.** A replica judged both the seal and the existence of a layer by its own view, however old.

**Fix.** [Layer leases](../layer-leases.md). The query that renews a lease from the peers also tells the replica of the new layer.

**Test.** `LayerLeaseTest` and `spec/seal.pml`. The testers' two scripts passed, and were removed.

**Cost.** With TLS, a creation beside a silent server takes 2.5 s longer, and exits 1 if two members of an extent are silent. While any controller is unreachable,
the members of an extent that a `client` certificate writes query each other at most every 1.5 s, and that write waits for the round trip.

**Still open.** A writer that sends a block to one member before the seal, and reports it as acknowledged, needs no lagging server. `LayerLeaseTest.WriteToOneMemberBefore*` shows that.
Nobody waits for a scheduled snapshot, so two members that miss it renew each other's leases without a report.
