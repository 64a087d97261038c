# A restart of the controllers restarted the grace period

- **Found by** an independent tester (a model) of drains and repairs.
- **Symptom.** An offline disk was repaired after 110 s with a grace period of 60 s.
- **Cause.** The absence balance was only in memory.
- **Fix.** From format 3 on, the leader records it in the disk's record in steps. Recording the start time was
  rejected: after a long shutdown, every server that starts late would be repaired at once.
- **Test.** `InterruptedMoveTest.GracePeriodOutlastsARestartOfTheControllers`.
- **Cost.** A tagged field, and up to ten writes of an absent disk's record for each grace period.
