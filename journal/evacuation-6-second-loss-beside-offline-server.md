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

**The read of run 1 cannot be made to wait**, by a model's argument that no tool has checked. Add run 3: v2 reaches all three and is
acknowledged, and then the machine with C and the writer crashes while etcd has no leader. A and B are in the state of run 1, because a
write takes one round. Promise 1 requires the read to return v2 from them, without C or the map, so it does in run 1 too. Hence, with
one-round writes, a repair from C is either wrong in run 1 or does not start in run 2. [journal-16](journal-16-read-value-disappears.md)
has the same cause, and the same remedy of a second round. A search for the counterexample (`REMOVED_RULE=union_one_missing DISK_COUNT=5
TARGET_1=ADE FAILURES=1 OUTAGES=1`) was stopped after 400 s on a loaded machine.

**Options that change the premises.**

| Option | Verdict |
|---|---|
| Reads return only versions that three replicas hold | Rejected in [rollback-limits](rollback-limits.md) |
| `maintenance start` takes the server out of every read quorum, and synchronizes the other two | Covers planned outages only. It needs a new state of an entry and two commits for each extent of the server, and was not built. |
