# A connection that shared its gateway's writer fenced no earlier one (connectors-4)

- **Found by** an independent tester (a model) of the clients and connectors.
- **Symptom.** A first write waited at a paused gateway. Its host reconnected to its former gateway and overwrote the block. The old write then
  succeeded, and the latest connection got `EPERM`.
- **Cause.** Sharing a writer recorded nothing, so the earlier claim was still above the volume's generation.
- **Failed attempt.** The request that checks the held generation stored its claim in the record, where it superseded lower ones. The tester's script
  passed. But any later sibling's write then spent a standby's claim, which failed `ReleaseAfterAnUncleanCloseRefusesNoStandby`, and 2 of 300 simulation
  seeds failed. In 3 of 501 random histories on real processes, a refused connection wrote later; in the one examined, it shared a sibling's new writer,
  because the record's generation had not changed. A fix needs a new generation for such a connection, without fencing its siblings.
- **Still open.** The earlier write is still pending on an open connection, so the history is linearizable. A host that closes that connection first is not affected.
- **Test.** `ClaimOrderTest.ConnectionThatSharesAWriterFencesEarlierOnesOfOtherGateways` is expected to fail.
