# A killed guest kept its restart from writing (connectors-4)

**Found by** an independent tester (a model) of clients and connectors.

**Symptom.** qemu was killed with over 64 MiB of waiting writes. Its restart on the same host got `EPERM` for good.

**Cause.** The gateway had stopped reading, so the FIN waited behind unsent data. The gateway reported the connection, and echoed the challenge.

**Fix.** Before the echo, such a connection gets one byte of its next reply. A closed socket answers with a reset, which ends the session.

**Test.** `RunningWriterTest.ChallengeFindsTheHiddenEndOfAConnection`, `ConnectionOrderTest.DetectionSendsAByteOnlyWhileRequestsAreUnread`.

**Cost.** The echo of a stalled writer takes 0.5 s longer. Four bytes are available between two replies, so a kill after four challenges in one stall is still missed.
