# A deep queue starved requests and moved healthy extents

**Found by:** An independent tester (a model) of the fixes to access control and drains.

**Symptom.** With no fault, a client kept 256 requests of 1 MiB in progress on hard disks. Single requests
stalled for up to 37 s or failed, and extents left healthy disks.

**Cause.** A request above the client's share of a disk was refused, and its retry competed with new requests.

**Fix.** Requests above the share wait in order, without a slot, until the client has as many as the disk's
limit. A stall of the disk ends the wait.

**Test.** `test_requests_above_the_share_wait_up_to_the_limit_of_the_disk`.

| Build, with a `client` certificate (measured on a loaded host) | Runs | Longest stall | Runs with failed requests | Runs with moves |
|---|---|---|---|---|
| Before | 6 | 12 to 37 s | 2 | 5 |
| After | 4 | 14 to 16 s | 0 | 1 |
| After, with the failed attempt below | 4 | 13 to 16 s | 0 | 1 |
| Release 0.2 | 6 | 7 to 11 s | 0 | 0 |

**Cost.** Each client name can have another 32 MiB of requests waiting for each disk.

**Failed attempt.** A saturated disk was replaced only if its service time was twice that of another member.
Moves were as frequent, and a disk with write errors stalled writes for 9 s (simulated).

**What remains.** Traced on a loaded host, where the longest stall was 12 to 13 s and one of three runs had moves:

- No request was refused. Fast attempts on other disks keep the client's limit at 512 blocks, so the disks of the busiest extent
  queue up to 5 s of work. A read there reaches its timeout and is repeated, after about 2 s in the client's own queue.
- All 7 traced moves were evictions by `is_bottleneck`: a write had waited for `kRefusalTimeout` on a healthy disk with 47 to 111
  queued requests. The controller cannot tell that the waiting client has caused that queue itself.

**Second failed attempt.** A slow attempt lowered the limit in proportion to its latency. Nine runs had a longest stall of 6 to 14 s
(median 9.6 s) at the same throughput, but three of them had moves. It was not kept. A limit for each disk was not tried.

**Third failed attempt.** In a simulation with a more skewed load, single attempts at the most often written ranges took 13 s. A range read chooses its slots before it queues, and reads each block alone whose slot was reused meanwhile.
Choosing the slots again after the wait changed the longest read of four runs from 17, 19, 25 and 27 s to 8, 22, 23 and 33 s, and lowered the throughput in three. It was not kept. By reading, overlapping writes are stored block by block, so
a range takes up to 16 seeks, and hedges repeat them on other replicas.
