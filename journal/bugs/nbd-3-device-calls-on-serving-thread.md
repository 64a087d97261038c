# Growing or restarting a busy attachment deadlocked it (nbd-3, nbd-8)

**Found by** an independent tester (a model) of NBD.

**How it showed.** On Linux 6.12.124 after `volume grow`, and on 6.12.100 after a restart, the serving
process waited in `blk_mq_freeze_queue_wait` and survived `SIGKILL`.

**Cause.** These kernels wait for a device's outstanding requests before they change its size or its
`io_timeout`. The thread that made the change was the only one that could answer them.

**Fix.** Both calls run on another thread once the device is served. A resumed device reconnects at its
old size, and `io_timeout` is written only if it differs. The driver accepts no new connection during
a resize, so the process defers `SIGTERM` until the call returns. `SIGKILL` cannot be deferred; that case
was not tested.

**Test.** `test_growth_with_an_outstanding_request` on Linux 6.12. Its `KILL` case covers the restart on
a kernel that freezes for `io_timeout`, such as `EVAC_GUEST_KERNEL=6.12.100+deb12`.

**Cost.** A thread for each such call, and a second kernel for the tests to download (107 MB).
