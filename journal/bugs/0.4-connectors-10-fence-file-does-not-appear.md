# `NAME.fenced` did not appear for a device that could not write (connectors-10)

**Found by** an independent tester (a model) of clients and connectors.

**Symptom.** The file was missing for a new device of a fenced host, after `volume delete --force`, and after a revocation.

**Cause.** The attachment polled only the eligibility of its token in the cached record.

**Fix.** It asks `VolumeSession::can_write`, which also covers an ended session, a lost name, and the alert for a revoked certificate from every controller. An expired certificate does not count, because its open connections still write.

**Test.** `test_own_and_the_fence_file_follow_the_ownership`.

**Cost.** None.
