# A deep queue starved requests and moved healthy extents

**Found by:** An independent tester (a model) of the fixes to access control and drains.

**Symptom.** With no fault, a client kept 256 requests of 1 MiB in progress on hard disks. Single requests
stalled for up to 37 s or failed, and extents left healthy disks.

**Cause.** A request above the client's share of a disk was refused, and its retry competed with new requests.
The rule for a saturated disk compared only queue lengths, which also differ between equal disks; that it
started the moves was read in the code, not traced.

**Fix.** Requests above the share wait in order, without a slot, until the client has as many as the disk's
limit. A stall of the disk ends the wait. A saturated disk is replaced only if its service time is at least
twice that of the member with the short queue.

**Test.** `test_requests_above_the_share_wait_up_to_the_limit_of_the_disk`. No test fails without the condition
on the service time.

| Build, with a `client` certificate (measured on a loaded host) | Runs | Longest stall | Runs with failed requests | Runs with moves |
|---|---|---|---|---|
| Before | 6 | 12 to 37 s | 2 | 5 |
| After | 4 | 13 to 16 s | 0 | 1 |
| Release 0.2 | 6 | 7 to 11 s | 0 | 0 |

**Cost.** A disk that is saturated only by its load keeps its extents, as in 0.2.

**What remains.** The slowest read still takes longer than in 0.2, with an operator's certificate too. Probably
it is refused at the disk's limit, and then retries only whenever its age has doubled. The cause of the one move
is unknown.
