# A replica needs a lease to accept a write with a `client` certificate

**Problem.** The invariant that no write changes a ready snapshot rested on the writer. A replica that had missed the seal accepted a forged write in the snapshot's layer, which
replaced the record there, and spread with the next synchronization. [The bug](bugs/0.4-clients2-1-client-changes-snapshot.md) was shown with one paused server of four.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Result |
|---|---|
| Accept only the writes of a generation that the view shows as claimed | It stops the tester's script, which had not claimed. The owner could still do the same. |
| Record the writer's highest version with the seal | A forged version can lie between that and the block's own. |
| Let reads and synchronizations take the version of the majority at a sealed limit, and revert the other | It needs no clock, and covers writes before the seal. But reads, resolutions, ballots and copies all change, a late ballot legitimately differs, and with one member absent the two others cannot tell a forgery from a missed write of a transition. |
| Wait until every member has the seal, and replace the silent ones | It needs no clock. Each scheduled snapshot during a server's restart would copy that server's extents, and three servers would allow none. |
| Ask a peer before each write | One more round trip in every write |
| A lease from any one controller | Spin finds a counterexample: that controller can lag too. |
| **A lease from all controllers, or else from a read quorum** | Chosen. It sends no message while all controllers answer, and sessions still write without them. |

`spec/seal.pml` has 12,518 states, and a counterexample for each of its five rules.

The peers' layers are kept with the replica, and do not enter the shard's view. A later update from a lagging controller would otherwise move the view backward.

## What remains

A writer that is hostile before the seal decides the snapshot's contents anyway, but it can also leave them undecided. Detecting that needs a comparison of all three members of each extent at the
snapshot's limit, before the snapshot is ready. Replicas keep no digest for a limit, and an absent member cannot be compared, so it has the cost of the fourth option.
