# The union rule undid decisions of a takeover

**Found by** the developers (models), who listed the first three as known issues, and the last two as leads. All were first
reproduced by scripted simulations, and none on real processes.

| Faults | Wrong answer | Cause | Fix |
|---|---|---|---|
| A rejoined disk is salvaged, a second has failed, and the third restarts | A discarded write returned | An unverified member disproves no salvaged version | The synchronization waits, unless the third disk proves its [continuity](copies-3-restart-beside-dead-server.md) |
| A disk with a full record space is rolled back to a former membership, and a second restarts | The same | Only the stored entry revealed a former membership | A join records a map revision, which the disk compares with that of its journal |
| Two failed disks return, the later one with an undecided ballot | A read returned an unacknowledged write, and a later one older data | The sole survivor's copy, made without a ballot, formed a majority with the first disk | The survivor stores a mark, and stays unverified until a cutover, a ballot, or the answers of all three |
| A salvage beside a failed disk, in a transition | A discarded write returned | A ballot asked for the versions again, and took the disproved one | Ballots ignore it too |
| All sources of a blocked move fail, and its targets are rolled back | Acknowledged blocks read as zeros | `synchronized_members` vouched for any image of the disk | A disk whose stored entry does not list it there counts as a possible clone |

Rejected on paper:

| Option | Flaw |
|---|---|
| One unverified member disproves a salvaged version | If it was rolled back, the last copy of an acknowledged write is erased |
| The sole survivor stores its copy under a ballot | That overrides a ballot which the two failed disks had decided |
| A returning disk reverts a ballot above the read floor | There is no floor if another member restarts |

**Tests.** `discarded_write_test.cc` and `BlockedMoveTest.ServesNoZerosAfterSourcesFailAndTargetsAreRolledBack`. The rules
are not in the Spin model.

**Left.** A join from before `evac upgrade finish` has no revision. That was [fixed later](history-11-rejoin-before-upgrade.md).

**Cost.** After a power loss in the first case, and in the last case, the extent waits for a failed disk or for
`evac disk accept-salvage`. In the third, every block of a former owner in the extent is rewritten once; not measured. Two tagged
fields and two kinds of disk record.
