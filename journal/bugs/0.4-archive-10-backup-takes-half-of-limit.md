# A backup took half of its volume's limit

**Found by** an independent tester (a model), on real processes.

**Symptom.** An application at 70% of its `volume limit` fell from 90 to 65 requests a second beside a backup.

**Cause.** The controllers divided the limit by max-min fairness among all clients.

**Fix.** A client that has only read snapshots for a minute reports a background demand. Such clients divide what the others leave. They keep a tenth,
because a backup of a volume that is always at its limit would otherwise never end.

**Regression.** A mirror's pull reads a snapshot too, so it yielded and fell behind. A tester (a model) showed that for a first version of this fix, which was undone.
The second version (dc0f98e8) repeated the mistake, and the check of the release found it by comparing the two records. A pull now stays in the foreground class.

fio wrote sequentially under a limit of 64 writes a second, with a snapshot every 4 s. **Measured** once each after the tenth snapshot, on a shared machine:

| Build | Snapshots pulled; lag (s); writes a second, at 60 offered | At 40 offered |
|---|---|---|
| 0.4.0 | 6; 16; 38 | 6; 16; 36 |
| Pulls yield | 1; 36; 58 | 4; 24; 40 |
| Pulls in the foreground | 6; 16; 39 | 6; 16; 36 |

**Cost.** As in 0.4.0, a mirror takes up to half of the limit from the application.

**Limit.** A snapshot that is read through the application's own gateway thread shares its queue.

**Test.** `BackgroundClientGetsWhatTheOthersLeaveAndAtLeastATenth`, and `test_pull_shares_a_limit_equally_with_the_application`.
