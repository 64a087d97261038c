# Library clients that read once exceeded `volume limit` (clients2-4)

**Found by** an independent tester (a model) of clients.

**Symptom.** A program that opened a client for each scan of 8 MiB was not held to the volume's bandwidth.

**Cause.** A request starts at once and is paid for afterwards, so the debt of the last one ended with its client.

**Fix.** Closing a volume in the library waits until the debt is paid. Paying before a new limiter's first request was the other option, but it would delay the first request
of every gateway's connection too.

**Test.** `test_clients_that_read_once_stay_within_the_volume_limit`.

**Cost.** The close of a limited volume takes up to its last request's size divided by the limit. A program that exits without closing still skips that.
