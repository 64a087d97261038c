# A restarted server that is short of CPU time flaps (journal-5, open)

**Found by** a developer (a model), in a [restart of twelve servers](../failure-detection.md#not-solved).

**Symptom.** One of four servers, with 20 disks on one thread, missed writes to 1,153 extents. `SIGSTOP` and `SIGCONT` throttled it after its restart.

| CPU time that it used | Missed data | Times that it went offline | End of the moves | Longest write |
|---|---|---|---|---|
| At most 3% of a core | 67 MiB | 1 | 10 s | 0.25 s |
| 0.9% of a core | 258 MiB | 28 | 86 s | 0.21 s |

Each row is one run. No write failed, so the failed requests of the first report were not reproduced.

**Cause.** The flapping ended with the moves, and does not start if the server is throttled after its synchronization. A restart without
missed writes flaps too, so verification suffices. By reading, heartbeats share the shard's thread with both, whose limits count
disks and not CPU time, and each absence cancels the moves.

**Not fixed.** Options, on paper:

| Option | Flaw |
|---|---|
| Longer heartbeat timeouts | Delay the reaction to every real failure |
| Heartbeats from another thread | Hide a shard that serves nothing |
| Limit verifications and moves by the shard's queueing delay | Removes the cause, but adds a feedback loop to every repair, which needs measurements at scale |

**A failed attempt.** A prototype of the last option ran one synchronization at a time on a thread whose timer of 5 ms was over 50 ms late. In three alternating runs of the script on a busy machine, the server went offline 5, 5 and 10 times with it,
and 0, 10 and 20 times without. So the flapping remains, and the gain is within the noise. The code was not kept.

**Test.** `tests/known_bugs/scripts/throttled_server_flaps.py` is expected to fail. It failed in 3 of 3 runs, and its control passed in 3 of 3.
