# An extent with one offline and one failed disk is not repaired (evacuation-6, operator-8)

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
answer. Acknowledged writes are on C and on A meanwhile.

`evac disk fail` for A gives that write up, and the repair then starts.

**No other protocol avoids the wait.** C cannot tell an offline A from a lost one, so the
[argument of journal-16](journal-16-read-value-disappears.md#no-complete-fix-exists) applies: with any number of rounds, C alone sometimes
contradicts a read from A and B. A repair from C would extend that wrong answer from two lost disks to one.

| `MODEL=survivor FAILURES=1` | The repair waits | `REPAIRS_BESIDE_OUTAGE=1` |
|---|---|---|
| The present protocol | Safe, 268 states | Violates `no_inversion` |
| Two rounds and two stored versions | Safe, 492 states | Violates `stable_block`: a discarded write replaces a block that the owner has read |

**Options that change the premises.**

| Option | Verdict |
|---|---|
| Reads return only versions that three replicas hold | Rejected in [rollback-limits](../rollback-limits.md) |
| `maintenance start` takes the server out of every read quorum, and synchronizes the other two | Covers planned outages only. It needs a new state of an entry and two commits for each extent of the server, and was not built. |
