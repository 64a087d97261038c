# A first open without controllers left no record of the host's cache (connectors-7)

- **Found by** an independent tester (a model) of the clients and connectors.
- **Symptom.** That of [closes-4](closes-4-reconnect-forgets-changed-read.md), if the gateway had no controller at qemu's first open.
- **Cause.** Only the controller's open added the record, and a reconnection without one counts as a first open.
- **Fix.** The gateway delivers the record once a controller answers, and before the connection's claim.
- **Test.** `GatewayRestartTest.ReconnectionIsRefusedAfterAFirstOpenWithoutControllers`.
- **Cost.** A tagged wire field, and one commit for such an open.
- **Still open.** The record is lost if the gateway ends before it reaches a controller; that case of the test is expected to fail. Refusing the
  open would stop virtual machines from reconnecting in a controller outage, because a cached record cannot show that an open is the first.
