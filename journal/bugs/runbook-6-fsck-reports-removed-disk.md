# `fsck` failed if a disk was removed meanwhile (runbook-6)

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** On a healthy cluster, `disk remove` of a drained disk made a running `fsck` exit 1.
- **Cause.** The metadata check, which runs last, used the disk list of the start.
- **Fix.** A failed metadata check counts only if the disk is still listed.
- **Test.** `ClusterCheckTest.IgnoresADiskThatIsRemovedMeanwhile`.
