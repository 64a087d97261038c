# A delayed open fenced a live writer (owners-2)

- **Found by** an independent tester (a model) of ownership. No release had the bug.
- **Symptom.** The owner's only connection got `EPERM` after a controller had handled a late copy of its open.
- **Cause.** The [first attempt at hosts-4](hosts-4-restart-on-slow-disks.md) let an open fence a writer of the same host and listen address that the
  sender did not hold. The delayed copy predates the sender's own writer.
- **Fix.** An open fences nothing. The mechanism is deleted, with its wire and map fields.
- **Test.** `GatewayRestartTest.OpenThatAPausedControllerReadsLateFencesNoWriter`, which failed with that mechanism. The tester's script was not kept.
- **Cost.** [relay-3](relay-1-3-read-log.md) is open again.
