# A timeout was reported as "no intact copy", and late (client-5)

**Found by** an independent tester (a model) of the client library.

**How it showed.** With the storage servers paused, requests ended with `EVAC_IO_ERROR`. A second write to a block
took twice `io_timeout`.

**Cause.** The retrier returned an I/O error for its timeout, and the time in a block's queue did not count.
A read checked the timeout only between attempts of 5 s.

**Fix.** The status is `EVAC_UNAVAILABLE`, unless the last attempt found no intact copy or no space. A write that
follows a timed-out write of its block counts from its own start. A read checks the timeout every second.

**Test.** `SlowRequestTest`: `WriteBehindTimedOutWriteEndsAfterItsOwnIoTimeout` and `QueuedReadEndsWithTimeoutAfterIoTimeout`.

**Cost.** None measured.

**What remained.** A step that succeeded, such as the base read of a partial write, gave the next step a new timeout.
A fixed deadline for a whole request was rejected by reasoning, because a large trim would fail on a healthy cluster. One that
[restarts while the request advances](client-request-deadline.md) has since been added.
