# A deep write queue timed out after the servers' pause had ended (gateway-2)

- **Found by** an independent tester (a model) of the [fix of connectors-9](connectors-9-long-write-queue-times-out.md).
- **Symptom.** A library client kept 500 writes in progress on hard disks, with `io_timeout=2s`. Writes that it submitted after a pause of all servers got
  `EVAC_UNAVAILABLE` for up to 9 s, although the queue advanced.
- **Cause.** A write behind one to the same block that has timed out counts its time in the queue, so that an outage does not take two timeouts to fail it.
  That stayed so after the outage, and the queue took 5 s.
- **Fix.** It ends once an earlier write has succeeded. Later writes do not count, so a busy volume cannot prolong the writes to a block that keeps failing.
- **Test.** `RequestDeadlineTest.WritesThatFollowTimeoutsOfTheirBlocksWaitWhileTheQueueAdvances`.
- **Result**, measured with the tester's script. 356 and 255 writes failed after the pause in two runs before, and none in one run after.
- **Cost.** Without request deadlines, as in a gateway, such a write can take a second `io_timeout` if its own block keeps failing.
- **Limit.** With and without the fix, up to 2 of the script's first 500 writes time out before the pause. They were not traced.
