# A closed connection's first write replaced a later write (fencing-1)

**Found by** an independent tester (a model) of fencing and write order.

**How it showed.** A host had connections to two gateways. Its first write through one waited for a fault; it closed
that connection and wrote the block through the other. Afterwards the block held the abandoned data (18 of 18 trials),
and the open connection was fenced.

**Cause.** Generations are ordered by the open, so the closed connection superseded the open one. Its only probe
preceded the wait for the controller, and `DISC` passed the write gate.

**Fix.** If a claim would supersede a writer that has existed since the open, the controller changes nothing and names
that generation. The gateway probes its peer, and only then repeats the request. After the grant, each connection that
was already open probes again before it uses the writer. A closed one's writes are dropped, even before `DISC`.
Comparing generations alone would miss an other writer that had started before the open.

**Tests.** `GatewayChangeTest` (`ClosedConnection...`, `ConnectionThatCloses...`) and `tests/integration/test_peer_probes.py`.

**Cost.** Two tagged wire fields. Such a first write needs one more controller request and two probes (not timed).
Controllers of earlier releases do not ask for the first probe. A close between the two probes still fences the other connection.
