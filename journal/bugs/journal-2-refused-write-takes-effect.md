# Writes that got EPERM took effect

**Found by** the project, as a documented limit; an independent tester (a model) who recorded histories showed that it
needs no fault.

**Symptom.** Under load, 474 of 495 writes that `volume fence` had refused were read afterwards.

**Cause.** One replica's refusal became the result of the request. Other replicas could have stored the write, other
parts of it could have succeeded, and a replica also refused a write after storing it.

**Fix.** A request is refused only if each part was never sent, was refused by every replica before it was stored, or
has been discarded by a [ballot](journal-1-takeover-read-inversion.md). Any other has an unknown outcome. `volume
fence` waits until the evicted clients know of the fence, so that later writes are not sent at all, also on shared
volumes.

**Test.** `RefusedWriteTest`. The simulation now also fails if a read returns the bytes of a refused write.

**Cost.** Writes in progress at a takeover get `EIO` or `EVAC_UNAVAILABLE`. `volume fence` takes up to one report
interval (2 s) longer, or 4 s if the client is silent.

Reasoned through, but not built:

| Option | Why not |
|---|---|
| Refuse once a majority has refused | If one of them then fails, nobody can tell the remaining copy from a write that was read. |
| Acknowledge a write that all replicas had admitted | `volume fence` promises that no further write is acknowledged. |
| Close the NBD connection instead of sending `EIO` | The client reconnects, repeats the write, and gets `EPERM` for bytes that are stored. |

## Writes after the fence

**Found by** independent testers (models) of recorded histories, and by the simulation.

**Symptom.** A write that was sent after `volume fence` had returned got `EIO` instead of `EPERM`.

**Cause.** The command cannot wait for a gateway that is paused or cut off, or whose connection has just been reset. That gateway sent
the write, a lagging replica stored it, and it could not be discarded: a member was silent, or the volume was shared.

**Fix.** Unless every controller has a valid report of its present connections, a client first asks the write set for the volume's
generation. It sends nothing if one member knows a higher one. A shared write asks after its version query: before it, the query
failed at once on connections that had just been reset.

**Test.** `RefusedWriteTest.GatewayWithoutControllersRefusesAWriteBesideALaggingAndASilentServer` and
`SharedWriteAfterAFenceThatFollowsAConnectionResetIsRefused`. Two earlier tests need their write to be sent, and now keep the query
from seeing the fence: `WriteThatALaggingReplicaStoresIsDiscardedBeforeItIsRefused` delays two members, and
`ReplicasThatLagBehindTheFenceDoNotConfirmARefusal` pauses the controllers instead of killing them. Their assertions are unchanged.

**Cost.** One more round trip for each write while any controller is unreachable, and for a moment after an open or a close; not
measured. One tagged field.

**What remains.** The query waits only briefly for the third member, so two lagging members beside a slow one still give `EIO`. So does an
ordinary volume's write whose query finds all connections down.

## Writes during a takeover

Three recorded histories on real processes, with continuous drains, fences and changes of gateway, had 601,670 requests and no wrong
read. 92 writes and trims got `EIO`. Each overlapped a `volume fence` or another gateway's first write, and none started after one had completed.

A checker that accepts only success and `EPERM` cannot pass on such a history. If a fence falls between two blocks of one request, the
first is stored and can have been read, and the second must not be stored. Both answers would be false.
