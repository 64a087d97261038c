# Another host's generation counted as the session's own release (connectors-6)

- **Found by** an independent tester (a model) of the clients and connectors.
- **Symptom.** A library handle wrote although it had been open throughout another host's ownership.
- **Cause.** The [fix of closes-3](closes-3-own-release-refuses-next-write.md) accepted the successor of any released generation, even of one that was
  never granted. The controller then granted the claim, because its client had become the latest owner again.
- **Fix.** Only the release of a writer with a failed write counts. `check_claim` also refuses a claim whose open preceded another owner's generation.
- **Test.** `ClaimOrderTest.GenerationOfAnotherHostCountsAsNoOwnRelease`.
- **Cost.** None.
