# A second guest took the volume of a reconnected one (connectors-3)

**Found by** an independent tester (a model) of clients and connectors.

**Symptom.** After a restart of its gateway, a guest that had written reconnected for a read. A second session of its host then wrote, and the guest got `EPERM` for good. With the controllers stopped, its next write waited.

**Cause.** Every activation cleared the writer, and only the next write claimed again.

**Fix.** The activation of a writer keeps it as the writer in the same commit, and the client claims at once. [The options](../running-writers.md).

**Test.** `RunningWriterTest.ReconnectedWriter*`; `resumption_needs_writer` in Spin.

**Cost.** A reconnection costs the commits of a claim even if no write follows, and the next one starts another sweep. A guest that has not reconnected yet is still indistinguishable from a crashed one.
