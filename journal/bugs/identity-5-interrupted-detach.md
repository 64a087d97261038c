# An interrupted detach removed the device later (identity-5)

**Found by** an independent tester (a model) of volume identity and attachments.

**How it showed.** `volume detach` was interrupted beside an open device, which then vanished at its last close.

**Cause.** Since the fix of nbd-6, the command sets the kernel's disconnect-on-close flag for 5 s. A signal left it set.

**Fix.** The command blocks signals while the flag is set. `SIGKILL` within that time still leaves it.

**Test.** `test_interrupted_detach_keeps_the_device`.

**Cost.** An interruption takes effect up to 5 s later.
