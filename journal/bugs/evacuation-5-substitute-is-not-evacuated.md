# A flagged or dead substitute was not evacuated

- **Found by** an independent tester (a model) of drains and repairs.
- **Symptom.** The disk that took the writes of an offline disk stayed a member for the whole grace period or
  maintenance window.
- **Cause.** Only the members of `current` could start a repair.
- **Fix.** A failed or flagged member of any copy set starts it.
- **Test.** `DyingDiskTest.DrainsASubstituteWithinTheGracePeriod` and `RepairsADeadSubstituteWithinTheGracePeriod`.
- **Cost.** The whole extent is copied, and the offline disk loses its copy.
