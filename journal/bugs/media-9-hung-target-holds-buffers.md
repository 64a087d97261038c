# A hung target held its source's buffers

- **Found by** an independent tester (a model) of media faults.
- **Symptom.** A target hung while its server was cut off from the controllers, and the drain to another target
  almost stopped.
- **Cause.** The copy waited for its own disk's buffers without a deadline, and kept its batch staged on the source.
  Only a new epoch cancelled it.
- **Fix.** A copy holds one disk's buffers for at most 5 s while it waits for the other's. After a timeout it queues
  for its own buffers first, holding nothing. Staging the batch again at once was rejected: on a busy target, that
  would repeat the source's read every 5 s.
- **Test.** `HungTargetTest.ReleasesTheBuffersOfItsSourceAndContinuesLater`. The tester's drain took 10 s.
- **Cost.** The source reads an abandoned batch twice.
