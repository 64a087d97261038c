# A backup took half of its volume's limit

**Found by** an independent tester (a model), on real processes.

**Symptom.** An application at 70% of its `volume limit` fell from 90 to 65 requests a second beside a backup.

**Cause.** The controllers divided the limit by max-min fairness among all clients.

**Fix.** A client that has only read snapshots for a minute reports a background demand. Such clients divide what the others leave. They keep a tenth,
because a backup of a volume that is always at its limit would otherwise never end.

**Limit.** A snapshot that is read through the application's own gateway thread shares its queue.

**Test.** `BackgroundClientGetsWhatTheOthersLeaveAndAtLeastATenth`.
