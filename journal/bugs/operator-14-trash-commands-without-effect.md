# A trash command without effect reported success (operator-14)

**Found by** an independent tester (a model) of the operator's commands.

**How it showed.** Of two simultaneous commands, `delete --purge` exited 0 with the data in the
trash, and `restore --as X` exited 0 without a volume X.

**Cause.** Requests are sent to several controllers, so a duplicate has to succeed. The service took
every change of state for the work of a duplicate.

**Fix.** A request without a change succeeds only if the volume has the state and the name that the
request asks for. That also covers `delete` after another command's purge, which had promised a
restore within seven days. `delete --purge` of a volume that has just entered the trash fails
instead of purging it, because the other operator was told that it can be restored.

**Tests.** `VolumeCommandTest.DuplicatesSucceedAndCommandsWithAnotherEffectFail` and `RandomNameTest`.

**Cost.** None.
