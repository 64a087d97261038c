# A restart during the growth of etcd stopped the map

**Found by** an independent tester (a model), on real processes.

**Symptom.** One of three members restarted just after a fourth had added itself. With all machines running, the map waited for `force-start`.

**Cause.** Two of four voters are no quorum. The fourth launcher needed a commit before its start, and the restarted one does not count an empty peer during a growth.

**Fix.** A launcher that has itself added the fourth voter starts without a commit, once all running peers list the same members. Its id has acknowledged nothing, so it is an ordinary lagging member.

| Other option, rejected on paper | Reason |
|---|---|
| The restarted member starts beside an empty fourth voter. | If its disk is old, it can count a quorum of the former three voters. |
| The same rule for a third or fifth voter | There a stopped member starts because it is ahead of the empty one. If both start, they can form a quorum without a commit. |
| A learner | See [the launcher](../etcd-launcher.md#learner-or-voter). |

**What remains** (from reading the code). The map still needs `force-start` if the fourth launcher does not know its id, because it has restarted too or the response was lost,
or if a fifth voter was added before the fourth had started.

That showed once in a full run of the CI: the fourth launcher never started its member. Probably the killed member had not yet answered the addition, but the logs do not say.
A launcher could accept any entry of its address once it has seen a list without one. That is untried, because a lagging peer can still list an earlier entry.

**Test.** `OnlyANewFourthVoterStartsWithoutACommit`. `restart_during_growth_stops_map.py` usually passes, but races with that answer, so it is listed as an open bug and does not decide the CI.
