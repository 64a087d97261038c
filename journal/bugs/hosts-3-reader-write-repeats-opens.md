# A reader's write repeated opens until `io_timeout` (hosts-3)

- **Found by** an independent tester (a model) of the clients and connectors.
- **Symptom.** A library client with a `reader` certificate reopened a volume without controllers. Its later write got `EVAC_UNAVAILABLE` after the whole timeout.
- **Cause.** The first write asked for a generation until it had one, and a reader gets none.
- **Fix.** A read-only response fails the write with `EVAC_PERMISSION_DENIED`.
- **Test.** `ReconnectionTest.WriteOfAReaderIsDeniedAfterAnOpenWithoutControllers`.
- **Cost.** None.
