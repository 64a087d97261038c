# A reconnection without controllers could count as the first open (hosts-2)

- **Found by** an independent tester (a model) of the clients and connectors.
- **Symptom.** qemu opened a volume and reconnected while its gateway had no controller. It wrote although a delayed write had changed its read.
- **Cause.** Both opens delivered a record with their own id, and the first to arrive counted as the first open.
- **Fix.** A first open now [needs a controller](connectors-7-open-without-controllers-adds-no-record.md). The record that a gateway still delivers has no open id,
  so every open counts as a reconnection.
- **Test.** `GatewayRestartTest.OpenWithoutControllersNeverCountsAsTheFirstOne`.
- **Cost.** None for a name that is printed at each start.
