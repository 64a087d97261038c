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
for which an extent waits on purpose. The scenario now returns one of them if the set is still lost after 10 s, and requires a critical status before that.

The reproduction of seed 9104467 on real processes expected `EPERM` for the fenced write. A session now reports `EIO`, which is right: a member has stored
the write, and `EPERM` needs a proof that it was discarded. In two runs the answer came before the timeout of 5 s, so the writer's query did not expire. From the code, another
ballot had already decided the block, and a ballot does not record which write it has chosen. Comparing the contents instead was rejected: it is
sound only if no other session has written since, which a rebuilt map cannot show. With that expectation, reads before and after the stop of another server both return the acknowledged block.

## Cost on fast media

`bench/data_path/compare_builds.py --server-mib 1024 --volume-mib 128 --seconds 3`, with and without `--rate 10000`, on a quiet virtual machine with 32 AMD EPYC cores.
These are the medians of three alternating runs of the 64 KiB mix. The new build also has format 4 and the engine's layers, so the protocol alone costs no more than this.

| Library; NBD | 0.2 (9d38269) | 0.3 (b08da44) | New |
|---|---|---|---|
| Thousand operations a second | 120; 90 | 104; 82 | 100; 79 |
| CPU time of an operation, us | 162; 243 | 188; 276 | 195; 282 |
| Its range, library | 146 to 167 | 179 to 197 | 182 to 203 |
| Read p99 at that rate, ms | 4.5; 5.4 | 4.2; 5.6 | 5.6; 6.3 |
| Write p99 at that rate, ms | 6.4; 6.6 | 8.4; 7.8 | 9.6; 8.7 |
| Median read at 10,000 a second, us | 376; 624 | 408; 664 | 424; 680 |
| Median write there, us | 552; 808 | 632; 904 | 664; 944 |

The new protocol adds about 16 us to a median read and 30 to 40 to a median write, or 2 to 5%. At saturation, the p99 is 12 to 33% higher.
The p99 at 10,000 a second varied from 3 to 77 ms in all three builds,
so runs of 3 s say nothing about it.

**The CPU time of 0.2 is not regained.** Nearly all of the 20% came with 0.3, in which each write waits for a journal commit, and SSDs do not use the write log.
