# An import purged the volume that another had just completed (backup-4)

**Found by** an independent tester (a model).

**Symptom.** Two imports under one name both exited 0, and the first one's volume was gone.

**Cause.** The second saw a partial volume, and took it over in a later request. That request checked `last_claim`, which a completion does not change. A
restore or clone could likewise make a complete volume partial again.

**Fix.** `BeginTransferRequest` says that its sender has seen the volume as partial, and then fails for a complete one.

**Test.** `TransferFenceTest.CompletedVolumeIsNotTakenOver`.

**Cost.** A tagged field, which controllers of 0.4 ignore.
