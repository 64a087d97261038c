# A dead polled owner kept its volume, and a live one lost it (connectors-17, client-3)

**Found by** an independent tester (a model) of clients and connectors.

**Symptom.** After a power loss of a writing polled client's host, another host could write only after 430 s. After a restart of all controllers, another host displaced an idle polled client.

**Cause.** TCP sends no keepalive while a response is unacknowledged, and such a client always has a long poll. A restarted controller took the missing connection for a failure.

**Fix.** Accepted connections have a `TCP_USER_TIMEOUT` of 75 s. The record marks a polled writer, and only a controller that sees its connection end removes the mark. [The options](../running-writers.md).

**Test.** `TcpTest`, `RunningWriterTest.IdlePolledOwner*` and `EndOfAPolledOwner*`.

**Cost.** If the client ends while no controller has its connection, another host needs `volume fence`.
