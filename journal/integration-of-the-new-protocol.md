# Integration of the new protocol

The read rules, reserved versions, synchronization from witnesses and writer sessions were written side by side.

**The first attempt failed.** Four changes were stacked on the unmerged read rules, so none could be merged and tested before those were.
The combined tree, 1d6809e6, passed 61 of 63 C++ test groups and failed 20 of 686 integration tests, and 1a0ef2c2 withdrew it. It had also raised
`BoundsReadStallsOfADeepQueueOnOneExtent` from under 100 ms to about 300, and made that test an expected failure instead of fixing the cause.

**The second attempt** restored that tree on an integration branch, added each change as soon as it compiled, and fixed the failures there.
Nearly all failing tests were outdated, and the real faults came from elsewhere:

| Found by | Fault |
|---|---|
| Seed 20000464, in the first 500 seeds outside the CI's range | An overtaken write of a shared volume was acknowledged with two copies, through a short set. |
| Seeds 6, 117 and 1030 | Ballots of one block displaced each other. |
| A scripted test | A former holder could not restore a block once the generation had risen, which every close now does. |
| An independent tester (a model), on real processes | The migration of format 3 refused guests that had only read, and admitted some with an outdated cache. |
| A review of the changed tests | The ownership monitor and several scripted tests had become weaker than those of 0.3. |

A wrong guess: seeds that never recovered looked like a fault of the new synchronization. They had destroyed both disks of a short set,
for which an extent waits on purpose. The scenario now returns one of them.

The reproduction of seed 9104467 on real processes expected `EPERM` for the fenced write. A session now reports `EIO`, since a member has stored
the write and its outcome is unknown. With that expectation, reads before and after the stop of another server both return the acknowledged block.
