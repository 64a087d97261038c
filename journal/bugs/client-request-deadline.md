# A library request had no overall deadline (client-13)

- **Found by** an independent tester (a model) of the library.
- **Symptom.** Under partitions, a request took 6 s with an `io_timeout` of 0.4 s.
- **Cause.** Each step of a request had its own timeout. Offers, lookups, hole queries and the wait for a permit had none.
- **Fix.** `RequestDeadlines` cancels a request at 1.05 to 1.1 times `io_timeout`, which lets a step report its own cause first.
  Commands to the controllers have the same bound. Gateways are unchanged.
- **Why not a fixed time.** A large trim, or a deep queue on a slow link, would fail on a [healthy cluster](client-5-timeout-status-and-bound.md).
  The time therefore restarts when a later part of a large request starts, and when the request or an earlier one advances while
  the client has a queue. A polled client must survive the time between its polls, so a pause counts for at most a quarter.
- **Not cancelled.** Taking the ownership continues, because a cancelled comparison of earlier reads would refuse all later writes.
  So does a write that has entered its block's queue, which keeps the order of that block's writes.
- **Test.** `RequestDeadlineTest`. With all servers and controllers paused and an `io_timeout` of 0.4 s, a whole and a partial write took
  1.5 and 2.0 s before, and 0.42 s each after (measured once).
- **Cost.** One more task for each request; not measured. A slow request that used to succeed after `io_timeout` now fails.
