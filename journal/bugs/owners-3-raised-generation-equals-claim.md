# A closed connection's write replaced an acknowledged one after a gateway restart (owners-3)

- **Found by** an independent tester (a model) of ownership. No release had the bug.
- **Symptom.** An acknowledged write was lost.
- **Cause.** The [first attempt at hosts-4](hosts-4-restart-on-slow-disks.md) raised the generation by one at an open. That can equal the claim of a
  connection through another gateway. Its request then looked like the repetition of a granted one, so its socket was not probed.
- **Fix.** An open fences nothing. The mechanism is deleted, with its wire and map fields. A release after a failed write and an eviction also
  raise the generation, but `check_claim` refuses a claim that equals those.
- **Test.** `GatewayRestartTest.EarlierClaimOfAPausedGatewayNeedsAProbeAfterTheRestart`, which failed with that mechanism. The tester's script was not kept.
- **Cost.** [relay-3](relay-1-3-read-log.md) is open again.
