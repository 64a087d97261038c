# Large writes never completed on a saturated link (replication-5)

**Found by** an independent tester (a model) of replication.

**How it showed.** At 20 Mbit/s, the client closed its connections in the middle of each frame of 1 MiB, and started again.

**Cause.** Only a whole frame woke the keepalive task of an idle connection, so the client heard nothing while it sent the first.

**Fix.** A frame's header wakes the task, which stays awake until the frame ends. A keepalive still needs
received bytes, so a one-way partition is detected as before.

**Test.** `SlowRequestTest.CallCompletesAlthoughItsFrameExceedsTheSilenceLimit`.

**Cost.** None.
