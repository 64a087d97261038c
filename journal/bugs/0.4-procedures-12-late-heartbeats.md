# Late heartbeats hid a critical status

**Found by** an independent tester (a model), on real processes.

**Symptom.** An extent had one copy, and other servers had late heartbeats in turn. `evac status` took 10 s, and printed only `controllers_not_ready`.

**Cause.** A controller withheld its status until the leader had confirmed each absence. In a large or busy fleet, some heartbeat is always late.

**Fix.** It withholds it for at most 3 s of such absences. It then counts the copies of servers that are briefly silent on an open connection, and the check `late_heartbeats` names them, with `min_copies` without them.
A server that has been silent for 3 s or has disconnected counts as absent, even if the map still records it as online. Only the leader answers in the first case, because another controller can be cut off from that server.

| Other option, rejected on paper | Reason |
|---|---|
| Always answer at once | Just after two servers have stopped, the status would be too good or, beside a late one, falsely critical. |
| Wait only for the servers of the affected extents | On 600 servers, every server shares extents with a failed one. |

**Test.** `AnswersWhileHeartbeatsAreAlwaysLate`.
