# A first write that had timed out took the ownership after the close (exports-2)

- **Found by** an independent tester (a model) of the library.
- **Symptom.** False `EPERM`. A first write timed out while two controllers were paused, and its client closed the volume. When they
  resumed, the closed client became the owner.
- **Cause.** The release overtook the claim, which waited in a paused controller's socket, and so changed nothing.
- **Fix.** A release names the claims that have no result. The volume record keeps the latest 16 of them, and refuses them.
- **Test.** `OwnershipRetentionTest.FirstWriteThatTimedOutTakesNoOwnershipAfterTheClose`. On real processes, with an `io_timeout` of
  80 ms, the closed client became the owner in 6 of 6 trials before the fix, and in none of 6 after it.
- **Cost.** Two tagged fields, and one etcd commit for such a release.
