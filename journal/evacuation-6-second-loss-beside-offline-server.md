# An extent with one offline and one failed disk is not repaired

**Found by** independent testers (models) of drains and of the operator's tools.

**Symptom.** A server was stopped in a maintenance window, and a disk of another server died. Their common extents
were neither readable nor repaired until the server returned.

**Not fixed, because any repair can give a wrong answer.** Let A be offline, B failed, and C the survivor.

| Run | Before A stops and B dies |
|---|---|
| 1 | A write of v2 reaches A and B, and its client crashes. A read asks A and B, and returns v2. |
| 2 | The client crashes before it sends v2. |

C holds v1 in both runs, and C, the map and every reachable process are in the same state. A repair or a read from C alone
must return v1 in run 2, so it does in run 1, where an earlier read has returned v2. A still has v2, so waiting gives the right
answer. The model's search `DISK_COUNT=5 TARGET_1=ADE FAILURES=2` expects the same inversion for a repair from one member. A search
with one failure and one outage exceeded 2 GB. Acknowledged writes are on C and on A meanwhile.

`evac disk fail` for A gives that write up, and the repair then starts.

**Options that change the premises.**

| Option | Verdict |
|---|---|
| Reads return only versions that three replicas hold | Rejected in [rollback-limits](rollback-limits.md) |
| `maintenance start` takes the server out of every read quorum, and synchronizes the other two | Covers planned outages only. It needs a new state of an entry and two commits for each extent of the server, and was not built. |
