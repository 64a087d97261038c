# A short outage failed writes of a deep queue (connectors-20, J59)

**Found by** an independent tester (a model) of clients and connectors.

**Symptom.** With `io_timeout=3s` and 1,000 writes in progress on modelled hard disks, a pause of the servers for 1.5 s failed 14 to 40 writes.

**Cause.** They failed 1.2 to 1.5 s after the pause, while other writes succeeded. The earlier guess, that the disks first serve abandoned attempts, was wrong: the rate was normal again after 0.6 s.
The interrupted writes are the oldest, so no earlier success restarts their timeouts. Later writes take the permits while they wait for their extent's probe, and each of those steps takes a round of the disks' queues.

**Fix.** The latest stall of a deep queue does not count once the queue advances again. Counting later successes in general would let a busy volume prolong a failing write without end.

**A second cause** showed after that fix: in 3 of 6 runs, 193 to 245 writes of the first burst failed. One run was traced, and they failed before the pause. The explanation is reasoned:
writes that wait for the session's claim are overtaken, and their deadlines counted only the progress of requests that had started earlier. They now take their position when they enter the queue.

**Result** (measured on a shared machine). No write failed in 8 runs of the tester's script.

**Test.** `RequestDeadlineTest.OutageBelowTheTimeoutFailsNoWriteOfAFullQueue` and `FirstWriteDoesNotTimeOutBehindTheWritesThatHaveOvertakenIt`.

**Cost.** A request of a deep queue can take up to twice `io_timeout`.
