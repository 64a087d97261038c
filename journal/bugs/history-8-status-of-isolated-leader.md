# An isolated leader reported that no copy was left

**Found by** an independent tester (a model) who recorded histories.

**Symptom.** `status` showed `min_copies=0` and `critical` for a few hundred milliseconds, with all servers healthy.

**Cause.** An isolated controller answered if the leader was isolated too, which includes the leader itself.

**Fix.** A controller that misses two or more servers which a live leader still records as online gives a retry hint.
Either another controller answers, or the leader records the outage within 3 s.

**Test.** `IsolatedStatusTest.IsolatedLeaderReportsNoMissingCopies`.

**Cost.** `status` waits up to 3 s after several servers have really stopped at once.
