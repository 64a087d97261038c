# Repairs and drains wait for as long as clients replace replicas

**Found** in the logs of the [run on 495 servers](../scale-out.md#where-the-time-goes-495-servers-again), whose drain started no move for 23 s.

**Wrong guess.** The run's record blamed the leader's main thread. But the leader used 1.6 to 1.8 cores before, during and after those 23 s, and a follower 1.3. It started 4,000 moves in 3 s once it began.

**Cause.** A rank started no move while any more urgent move was planning, which includes the query of its size. Clients replaced 200 to 400 replicas a second, each needs a completion, and
a query to a starved server takes 0.5 to 3 s. So there was hardly an instant without one. Drains were exempt from waiting for completions, but not from waiting for a queued repair, which was not exempt.
The logs do not show the queues, so this cause of that run is inferred. In the simulation, a repair waited for the whole stream of completions, 25 s.

**Fix.** A move starts at once, queries its size, and then waits only for the more urgent moves that started before it (`PlanningOrder`). Space is still reserved in the order of urgency,
the wait ends with the slowest earlier query, and the queries of all ranks overlap. The exemption of planned moves stays.

**Rejected without a run.** A timeout on the wait would let a drain take the space of a repair whose query is slow. A barrier for each rank serializes the slowest queries of up to 40 ranks.

**Test.** `CompletionRampTest.RepairStartsBesideAStreamOfCompletions`
