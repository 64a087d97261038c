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

**A failed attempt.** The read half of the third option was built: a snapshot's read returns only a version that two members report. In a scripted simulation, one member had a forged version, and the block was read ten times in each state.

| State | Result of all ten reads |
|---|---|
| All members respond | The original value |
| One of the other two is unreachable | A timeout |
| That member has been drained | The forged value, because the target copies the highest version |

So the snapshot still changes, and a read that succeeds today fails. The code was not kept.

**Why the synchronization cannot repair that.** It could copy the version of the majority while three members respond. But let A have a higher version than B, after a power loss that has destroyed C. Either A was forged, and earlier reads have returned
B's version. Or B has lost its last seconds, which the promises cover, and they have returned A's. The two disks store the same in both cases. Any rule that runs after the snapshot is ready thus changes a snapshot, or gives up an acknowledged write, in one of them.
Only the comparison before it is ready remains. It would leave every volume of a TLS library client or attachment without new snapshots while any of its disks is absent, to keep a tenant from damaging data that it can overwrite anyway.

**A second failed attempt: the comparison.** The sweep that follows a silent writer is that comparison, so `SweptLayerTest` cuts the tenant off from the controllers, and lets the leader fence and sweep before the snapshot is ready.

| The tenant has written | Reads of the snapshot from the three read quorums |
|---|---|
| A higher version to one member | All return the original value |
| One version to all members, with other contents on one | They still differ |

Tables and digests hold versions, not contents, so the sweep finds the second block final. The stored CRC32C would not help, because the tenant can choose two blocks with one checksum.
A sound comparison must read every block that was written since the previous snapshot from all three members, and hash it with a key that the tenant lacks. Each snapshot would then take as long as a scrub of its changes, and wait for every absent disk.
A sweep for each snapshot of such a writer would cost that wait too and close only the first case, so it was not enabled.

`evac fsck` now reports a block of the first case, unless it has been overwritten since.

## A member without controllers and peers

An independent tester (a model) stopped the controllers, and cut one server off from its peers. The writes of a `client` certificate to that server's extents then failed, although the client reached every member (tclients-2).
With one controller down, they stalled for 1.8 to 6.6 s, until the member was replaced.

That member receives the same messages if the controllers run elsewhere and have sealed a snapshot, even the volume's first. It can thus refuse in both cases, or let the snapshot change in the second. It refuses.
A prototype accepted the write if its layer is in the member's last view. The tester's case then passed, but `IsolatedMemberAcceptsNoWriteAfterTheCreation` failed: a forged write entered a finished snapshot.
The client could relay a confirmation of the peers, but only a signed one would be worth anything, and servers sign nothing. This stays open, with an expected failure in `LayerLeaseTest`.
