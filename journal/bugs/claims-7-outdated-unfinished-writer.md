# A cached record made an old writer refuse a reconnection (claims-7)

- **Found by** an independent tester (a model) of the fix of connectors-7, which caused it.
- **Symptom.** qemu opened a volume without controllers and reconnected. Its first write got `EPERM`, although the last writer had closed cleanly.
- **Cause.** The gateway's `unfinished_generation` dated from its last open, so a writer that had been superseded since counted as concurrent.
- **Fix.** The response to each session report updates it.
- **Test.** `WriterBeforeAnOpenWithoutControllersRefusesNoReconnection` fails without the fix.
- **Cost.** A tagged field on the wire.
