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
| Always rejoin with a new member id; without a quorum, leave out the lowest log | Chosen. It costs a copy of the database per restart, and a short time with two voters |

One rule covers the cold start and two restarts beside a survivor: start only if another stopped
member has a lower log. Equal logs start together, which spares an idle cluster the rejoin.

## Learner or voter

The first version added the member as a learner, and a detached process promoted it. Until the
promotion both voters were needed, so a further rule let a voter that was killed in that time start
with its own data. That rule had a gap, found on paper and not reproduced:

1. The leader and the other voter commit the promotion. Only the leader knows that it is committed.
2. The leader commits a write with the promoted member, and returns with a disk from before that write.
3. Both others still list a learner, so the leader starts. It and the other voter lack the write.

| Option | Verdict |
|---|---|
| A marker, or the learner's log position, makes the voter wait | Rejected on paper. A leader sends entries before it stores them, so after a power loss an intact one can have the same disk, and would wait for an operator. |
| Refuse writes during the promotion with an alarm | Rejected on paper: a killed promoter leaves the map read-only |
| Add the member as a voter | Chosen |

**Wrong guess:** a learner seemed the careful way to add a member. It keeps the quorum from growing
before the member has caught up, but the quorum of two voters and of three is the same. An empty
voter with a new id is an ordinary lagging Raft member. It can elect the surviving voter, so the
killed one rejoins like any other, and the extra rule and the detached process are gone.
`LeaderRolledBackIntoARejoinIsNotNeededAndDoesNotVote` fails with a learner, for lack of a quorum.

## Findings

- A linearizable read does not prove that the other two hold everything: the leader may count an
  earlier acknowledgement of the stopped member. The launcher commits an entry by listing the
  alarms, which changes no revision.
- That response has no `header`. The first version required one, so no rejoin ever began.
- Bootstrapping all three at once took 2.0 s: each etcd waits 1 s for each peer that has bound its
  port but does not serve yet. Starting in name order brought the whole start below 0.5 s.
- A separate launcher port was unnecessary: the peer port is free until etcd starts, and HTTP on it
  lets one request identify both a launcher and a running etcd.
