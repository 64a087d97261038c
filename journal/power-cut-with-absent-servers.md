# After a power cut, only the extents with two absent members wait

**Problem.** [Witnesses](synchronization-with-witnesses.md) let two restarted members continue. Three other mechanisms still spread an outage
from a few extents to their whole volume or disk. All latencies below are simulated, on four hard disks at 25 reads a second each.

## Retries saturated the last copy

Every retry of a waiting read fetched its block from the one running member, although no second member could confirm it. That disk also serves healthy extents.

| Option | Read p99 of the other extents |
|---|---|
| One server absent, no waiting extent | 8.7 ms |
| Two absent, and half of the extents wait | 19 s |
| **After an attempt without a floor, ask for versions first** | 8.7 ms |

The cost is one more round trip for the attempt that succeeds. A longer backoff was rejected unmeasured: it divides the load by a constant, and delays the recovery.
An NBD connection still holds at most 64 MiB of requests, so a client that queues 1,024 waiting ones stops its own connection.

## Catching up preempted clients

A read that reached an unverified replica raised its verification to the priority of a last copy. After a restart of one server, that was soon every extent, although
the two other members served the read. The replica now first asks `current` whether two members are verified, and stays an ordinary repair if so.
The read p99 beside one writer fell from 132 to 16 ms, which is its value without a restart. The copy takes longer in return; that was not measured.

The first two versions of the test passed without the change. They had no writer, and showed at most 15 against 11 ms.

## A new writer waited for its whole volume

A writer that follows an unclean end waits until the former one can get no acknowledgement. That included the case of two silent members of an extent and any third
silent server, because a later entry could combine them, and reach them as an offer without the generation. After a power cut every writer is new. With a rack of 20 and one
more of 600 servers absent, 0.03% of the extents have two absent members, which affects 70% of the volumes with 4,000 extents (computed).

| Option | Verdict |
|---|---|
| Count only third servers that the map shows as online | A delayed commit can mark one online, or choose it, after the confirmation. |
| Commit only write sets with a member that has reported the generation | Every transition must compare the volume record, and waits for a heartbeat after each open. |
| Drop the condition, since the new writer cannot have touched that extent | Safe for each block, but the former writer is acknowledged after its successor has started. |
| **Lookups, redirects and offers carry the generation** | Chosen. Spin checks it as `fenced_epoch`. |

The older rules for offers (`offer_no_cutover`, `offer_keeps_majority`) now have counterexamples only together with the removal of this one. They stay, because
no model combines offers with ballots and finality. A copy set whose three members are all silent can still acknowledge the former writer, so its volume's new writer waits.

## The fewest servers

Each waiting extent needs one server of a small set, and then possibly one of another. The smallest choice is a hitting set. Up to 16 candidate servers, the status tries
all subsets. Beyond that it chooses greedily, which is exact for two whole racks.

## Not solved

Below 50 servers, restarted controllers [confirm no map](restored-etcd-waits-for-every-write-set.md) without a rack and one more server, so nothing opens there.
