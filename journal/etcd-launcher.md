# Keeping an old etcd member from voting

## Problem

`EtcdMemberTest.UnguardedEtcdLosesAcknowledgedWriteAfterRollback` reproduces it: a write is
acknowledged by two members, one of them gets an older data directory, and it forms a quorum with
the third. The write is gone. A restarted member cannot know whether its disk is old.

## Options

| Option | Verdict |
|---|---|
| Compare the local log with the leader's commit index | Rejected on paper: an intact but lagging member looks like a rolled-back one |
| On a cold start, give the longest log `--force-new-cluster` | Rejected on paper: it discards entries beyond the local commit index, which may be committed |
| Always rejoin as a learner; without a quorum, leave out the lowest log | Chosen. It costs a copy of the database per restart, and a short time with two voters |

One rule covers the cold start and two restarts beside a survivor: start only if another stopped
member has a lower log. Two more rules serve availability. Equal logs start together, which spares
an idle cluster the rejoin. A voter that is killed during another member's rejoin may start, because
otherwise two restarts in quick succession block the cluster for good.

That last rule has a gap, found on paper and not reproduced. It needs the leader to be rolled back
to a point inside the rejoin, after committing with the newly promoted member, while neither of the
other two has learned that the promotion is committed. Closing it with a marker would block the
cluster after ordinary kills in the same interval.

## Findings

- A linearizable read does not prove that the other two hold everything: the leader may count an
  earlier acknowledgement of the stopped member. The launcher commits an entry by listing the
  alarms, which changes no revision.
- That response has no `header`. The first version required one, so no rejoin ever began.
- Bootstrapping all three at once took 2.0 s: each etcd waits 1 s for each peer that has bound its
  port but does not serve yet. Starting in name order brought the whole start below 0.5 s.
- A separate launcher port was unnecessary: the peer port is free until etcd starts, and HTTP on it
  lets one request identify both a launcher and a running etcd.
