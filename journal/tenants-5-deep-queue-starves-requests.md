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

**What remains.** The slowest read still takes longer than in 0.2, with an operator's certificate too. Probably
it is refused at the disk's limit, and then retries only whenever its age has doubled. The cause of the remaining
moves was not traced.
