# A cancelled claim fenced its siblings (connectors-5)

- **Found by** an independent tester (a model) of the clients and connectors.
- **Symptom.** A connection ended while its first write waited for etcd. The host's earlier connections to that gateway then got `EPERM`.
- **Cause.** The claim was committed, but no writer started, so the lower claims of the siblings were superseded.
- **Fix.** A sibling that could have shared that writer repeats the unanswered claim. It probes its socket afterwards, because the response to a
  repetition does not show a superseded writer (see [owners-3](owners-3-raised-generation-equals-claim.md)). It can also share a later writer that
  directly follows that claim.
- **Test.** `ClaimOrderTest.CancelledClaimFencesNoSibling`. `CancelledClaimLetsNoClosedSiblingReplaceALaterWrite` guards the probe.
- **Cost.** That probe.
