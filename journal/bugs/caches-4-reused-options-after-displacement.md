# Stored options of qemu never wrote again after a displacement (caches-4)

- **Found by** an independent tester (a model) of the [fix of gateway-1](gateway-1-displaced-cache-record.md).
- **Symptom.** qemu wrote across a gateway restart and closed cleanly. After nine killed runs with other options, its next start with the same options got `EPERM`.
- **Cause.** A record that a clean close has erased looks like a displaced one.
- **Fix.** The latest writer's record is never displaced, so it gets no substitute. Other runs need newly printed options, as documented.
- **Test.** `GatewayRestartTest.DisplacementsRefuseNoWriterThatReusesItsOptionsAfterAClose`.
- **Cost.** None.
