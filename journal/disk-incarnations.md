# The map records each disk's incarnation

## Problem

An unverified replica was assumed to lack writes at worst. But an earlier image can also have a write that its disk has since lost, and that a takeover has
then [discarded](bugs/0.4-core-2-discarded-write-returns.md). Nothing outranks that write, because a version that all members agree on is final without a ballot.
And two old images beside an offline member confirmed each other, where 0.3 had waited.

## Options

An independent tester (a model) tried these rules in Spin, before the one that was chosen. Each has a counterexample.

| Rule | Why it fails |
|---|---|
| Treat every unverified replica as salvaged | Two disks are rolled back and the third restarts. The third then erases the only copy of an acknowledged write. |
| Disprove a settled version if two verified members are lower | The same loss, once the two images have verified each other. With one rollback, the write still returns beside an offline member or before the sweep. |
| A ballot in favour of the peers | The same loss. Beside a restarted peer there is no read floor, and the write returns. |
| Zeroings skip no holes | Blocks that were only read still change. |
| The sweep raises the version floor | A floor outranks no data block, so a snapshot changes. |
| The sweep stores a mark on the peers | A read finds the block final before the sweep. |
| A version is final only once all members have that mark | It holds for one disk, even with a lost map. But every read before the sweep needs a ballot, and two old images still confirm each other. |
| A journal position in the map | As a witness rule it leaves the revival. With a disproof it misses the real disk that returns after an image, because that is ahead of the position. |

The first three confuse "unverified" with "rolled back". The chosen rule disproves a version only if the map proves that its own disk is an earlier image.
[Synchronization](../docs/design/synchronization.md#incarnations) describes it.

## Departures from the tester's prototype

| The prototype | The product | Reason |
|---|---|---|
| Stores the proposal before the registration, which commits it | Renews after the registration, and makes nothing final meanwhile | A disk that cannot be written must still open. The start, a reversion and the period then share one code path, and the registration's response replaces a linearizable read for each disk. |
| Keeps the incarnation in the disk's record | Pages of 32 disk ids | A disk record is copied to up to 64 disks, and every change of one is processed by all controllers' fleet tables. |
| Reuses the mark of a salvage | Has its own mark | No rebuild takes in a salvaged disk. |
| Has no periodic renewal | Renews every 10 s after a change | Two images from the running process would otherwise confirm each other. |

One key for each server was the plan. But a disk can move between servers, so a lookup would need an index over all keys, and a move would change two of them. The shards
of a server are also separate threads. A page by id needs neither, and its disks meet in one commit because they renew in the same second of the wall clock. Unsynchronized clocks only cost more commits.

A periodic renewal gets its response at once, and learns its outcome in the next period. A response after the batch delay of 1 s would have been hedged to all three controllers.

An independent tester (a model) found two faults in the first version:

| Id | Symptom | Cause and fix | Test in `IncarnationTest` |
|---|---|---|---|
| fixes3-1 | One controller without etcd stopped all periodic renewals, and two old images served old data again. | Its immediate response looked like a success, so no disk asked another controller. It now refuses while its map is not fresh. | `ControllerWithoutEtcdStopsNoRenewal` |
| fixes3-3 | After a downgrade of the controllers and eight restarts, the next upgrade found all disks outdated. | The full list of proposals dropped its oldest, which was the committed one. It now replaces the latest. | `RestartsWithoutRenewalsDoNotOutdateADisk` |

## What remains

| Case | Why |
|---|---|
| Two images that are both younger than their last renewal, beside an offline member | They equal the disks after a power loss without later writes. Only waiting avoids it, which would stop a large cluster after every power cut. |
| An image returns while a lost map is rebuilt | The incarnations are lost with the map. Copies on the disks would need a write to other servers for every renewal. |
| A disk that cannot commit its journal after a restart | It never renews, so the sweep of a takeover waits until it is replaced. |

The first two cases can leave a settled version on one member. `fsck` reports it (`ClusterCheckTest.ReportsASettledVersionOfOneMemberAndKeepsIt`), and nothing erases it, because it can be the last copy of an acknowledged write.
The check skips zeros and ballots, which a late floor or ballot leaves on one member without a change of contents, and extents that move or have an unverified member.

While no controller of this release runs, a server treats the renewal as done, and behaves like 0.4.

## Cost

A detected rollback beside a restarted and an offline member now waits for the offline one; 0.4 served it. Two detected rollbacks beside a restarted third, or
three, can need `accept-salvage`. Each start and each reversion costs one journal commit and a share of one map commit. The load of 12,000 disks is calculated, not measured.

**Open.** An independent tester (a model) restarted each server eight times under controllers of 0.4, and three more times with one upgraded controller. In two of three runs, an intact
disk then counted as an earlier image; its data was right. The full list of proposals drops its last one, which can be the committed one.
`IncarnationTest.RestartWithoutARenewalKeepsTheCommittedProposalOfAFullList` forces that, as an expected failure.
