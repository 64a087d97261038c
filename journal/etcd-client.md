# The etcd client: hedging, watches and paging

Figures are measured with `EtcdBenchmark`, one run each, on 32 saturated cores (load average up to 98).

## Hedging

A request that a follower forwards to a dead leader is never answered, so hedging alone does not
survive a leader failure. Resending on a timer would flood a slow cluster. The client instead polls
the Raft term while a call is late, and resends once per term: 0.58 to 0.78 s for a leader failure,
8 to 55 ms for a follower. A commit id in etcd tells a duplicate that the original was applied.
Comparing the values instead could mistake another writer's equal transaction for our own.

## Watches

The first version asked for fragments and allowed a lag of at most 5 s. After a burst of 256,000
keys it did not catch up within 60 s. The likely cause: etcd recomputes a fragment's size for every
event that it adds, so the first byte came after the client had changed member again. Without
fragments and with a limit of 30 s, the backlog drained in 4.9 s. The two changes were not measured
separately. The gateway passed a 7 MB backlog without fragments.

## Open

- Commits reached 19,400 keys/s in one run, and 12,800 in the run in which the watch worked.
- A snapshot of 256,000 keys takes 7.5 to 13 s, with one page in flight. For concurrent ranges, see map-service-scale.md.
- The event loop was late by up to 469 ms. An unfragmented response of up to 1,000 revisions is
  parsed in one step; how much of the delay is that, and how much CPU contention, is not known.
