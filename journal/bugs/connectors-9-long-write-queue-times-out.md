# A write queue longer than `io_timeout` failed every write (connectors-9)

**Found by** an independent tester (a model) of the connectors.

**Symptom.** A library client kept 1,000 writes in progress on healthy hard disks, with `io_timeout=3s`. After the first 300, all got
`EVAC_UNAVAILABLE` for as long as the load lasted.

| Cause | Fix | Test in `RequestDeadlineTest` |
|---|---|---|
| The wait for a permit counted toward the timeout of a block's operation. | The timeout restarts if an earlier operation has succeeded during that wait. Later ones do not count, so a busy volume cannot prolong an operation that keeps failing. | `QueuesAndLargeRequestsThatAdvance…`, `QueueWithoutRequestDeadlines…` |
| An operation that had expired in the queue was sent, and abandoned after 25 ms. That defeated the limiter, so the disks served only abandoned writes. | It fails without being sent. | `FullQueueStopsTimingOutAfterAnOutage` |
| A block's second write queued behind later requests, whose progress does not restart its deadline. | It keeps the position of its request. | `SecondWriteToABlock…` |
| So did the later parts of a large request. | Its deadline restarts with the progress of every request that precedes its latest part. | `LaterPartsOfALargeRequest…` |

All five tests fail without the change; its parts were not reverted separately. The queue is ordered by sequence numbers, because equal times put a
retry behind later operations in the simulation.

**Result**, measured in one run each. In the last 5 s of the tester's script, 1,206 writes failed and none succeeded. Now about 530 succeed and none fails.
A simulated client without request deadlines, like a gateway, fails its whole queue 320 to 421 ms after its servers pause, at `io_timeout=0.4s`.

**Failed attempt.** Subtracting the longest wait in an advancing queue passed the tester's script. After a pause of the servers for 1.5 s, however, every write
failed again for as long as the load lasted.

**Cost.** A request that expires in the queue reports that, and not the failure of a replica.

**Limits.**

- An outage shorter than `io_timeout` can still fail a part of such a queue, presumably because the disks first serve the abandoned attempts: 236 and 26 of
  1,000 writes in two runs with that pause of 1.5 s, and none from 5 s later.
- The writes of a request that has timed out restart no deadline of a later library request. They normally expire with their request.
- [journal-7](journal-7-write-timeout-in-burst.md) has another cause. Seed 552 shows it without any wait for a permit, and seed 313 with and without this change.
