# A kill during a growth deadlocked the device (identity-3)

**Found by** an independent tester (a model) of attachments.

**How it showed.** On Linux 6.12, a volume grew while a read waited for paused servers, and the serving process was killed.
The device never answered again, and `detach --force` hung.

**Cause.** The kernel's resize waits uninterruptibly for the device's requests, and holds the lock that a reconnection needs.
So only the process that has read those requests can answer them.

**Fix.** The resize starts only after the requests in progress have completed, so it does not begin during an outage that
stalls one. A kill before that is an ordinary restart.

**What remains.** Later requests can still be in progress during the resize, so a kill within their service time deadlocks.
The driver offers no way to close that window: it cannot pause a device, a resize precedes the new socket in a reconfiguration,
and a request timeout would close live connections. One more process that keeps the socket and the requests could itself be killed.

**A failed attempt.** A forked helper without the attachment's descriptors made the resize, so that the killed process could end. On Linux 6.12, the test below still found the device deadlocked, since the lock is the kernel's. The code was not kept.

**Test.** `test_growth_with_an_outstanding_request`, with `is_killed_later`. For what remains,
`test_kill_during_a_resize_that_waits_for_a_later_request` is expected to fail: its later request is a first write without controllers.

**Cost.** A device does not grow while a request is stalled. CPU not measured.
