# Repairs from a last, dying source never ended

**Found by** [the storm's check](../drain-acceptance-run.md). A developer (a model) traced it in a simulation of one extent of 128 MiB
under load, with 35 combinations of faults on its members. Seven of them had not ended after 13 simulated minutes.

| Cause | Fix | Test in `LastSourceTest` |
|---|---|---|
| Stalled disks answer tables from memory, and the readable member only after its writes. A synchronization waited 100 ms for it, so it knew only stalled sources. The same held for a block that only that member could read. | A run that fails after skipping a member is repeated, and waits for all | `RepairWaitsForTheTableOfTheOnlyReadableMember` |
| Without two members of `current`, every attempt of a write ended at once, and left a request on the third. Tables waited for that queue. | The next attempt skips that member if it is leaving | `WritesWithoutAMajorityDoNotQueueOnTheLastMember` |
| The queue reached the disk's limit of 1,024 requests, which then refused the copy | Staged batches, which have their own buffers, are exempt | `SourceAtItsRequestLimitStagesABatch` |
| A disk that failed all writes tried each 32 times, for 400 ms, so they queued too. The controller's query of the extent's size waited behind them, and was cancelled with each change of another member. No attempt failed, so `extents_blocked` stayed 0. | After one such write, the next get one attempt until one succeeds | `UnwritableDiskFailsWritesAsFastAsItWouldStoreThem` |
| That query also delayed each restart of a move until the targets had abandoned their work, which beside a member with recurring hangs happened every 40 s | It no longer waits for writes | `RepairStartsBeforeTheQueuedWritesOfItsSourceEnd` |
| A disk with 500 ms per request was read in chunks of one to four blocks | After four slow requests, chunks have 16 blocks | `SlowSourceIsReadInLargeChunks` |
| Among slow and stalled members, the source was chosen by load alone | The fastest readable ones come first | `FastestSlowMemberIsTheSource` |

Each test fails without its own fix. All 35 combinations then ended, the slowest in 173 s (simulated).

With [storm-2](storm-2-targets-replaced-without-end.md), 256 MiB and other volumes' load, all of 155 combinations ended or, without a readable
source, were reported as blocked. The slowest take about nine minutes, with a member that needs 500 ms per request beside one with recurring hangs.

**Cost.** Not measured. On a slow disk, a client waits for up to 7 ms more per chunk. After a burst of write errors, a disk retries no
write until one has succeeded. A write takes one more attempt if only one of two failed members recovers. One tagged field in the table request.
