# Overwrites got ENOSPC while a cluster filled

**Found by** an independent tester (a model) that checked a record of clients' requests. It is the rest of
[evacuation-4](evacuation-4-full-target-fails-overwrites.md).

**Symptom.** In the seconds in which a cluster filled during a drain, 4 to 24 of 2,000 overwrites got `ENOSPC`.

| Cause | Fix |
|---|---|
| The substitute of a full member filled up, and the write set could not return to `current`, because that member was evicted | Only a member that is also flagged prevents the return |
| The member then lacked the blocks that it had missed, so their overwrites were new blocks for it | While it catches up, the writer retries for 30 s, or half of `io_timeout` |

**Failed attempt.** Returning only to a member that is still full: 7 of 20 simulated runs failed, because other extents had left it.
Rejected on paper: admitting those writes to the repair reserve, which refused new blocks would then fill.

**Test.** `FillingClusterTest` fails without either fix.

**Cost.** A new block of such an extent gets its `ENOSPC` only after the transition, or that time. A write set can return to a member
that a client cannot reach, and the write then waits.

**Left.** An overwrite needs space for its third copy while a member is down, or has missed more than its reserve holds. With six full disks
of 64 MiB and one server killed, the 95th overwrite failed, when its substitute had used its reserve; see [full-cluster-outage](full-cluster-outage.md).
