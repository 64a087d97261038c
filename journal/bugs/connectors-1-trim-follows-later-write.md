# A closed connection's trim erased a later write (connectors-1, connectors-6)

**Found by** an independent tester (a model) of the connectors.

**How it showed.** A client sent a trim of 4 GiB, closed its socket, reconnected and wrote in that
range. Seconds later the acknowledged block read as zeros. The close either followed a `DISC`, as
with `nbd-client -d`, or its FIN was lost in a partition.

**Cause.** The write gate stayed open in both cases. A trim reaches the queues of its blocks extent
by extent, so the later write got there first.

**Fix.** `WriteOrder` orders whole requests: one waits for the overlapping requests that arrived
earlier on the writer's other connections, whatever the state of their sockets.

**Test.** `ConnectionOrderTest.WriteWaitsForOverlappingTrimOfAnotherConnection`.

**Cost.** Such a write waits for the whole trim. On a shared volume, nothing orders a trim that has
begun against a write through another gateway; on an ordinary one, the generation does.
