# `map reconcile` succeeds, but no volume opens

**Found by** an independent tester, on real processes. Release 0.4 has it too.

**Trigger.** The map is lost while three servers are absent, and one of them has only drained disks.

**Cause.** The rebuild ignores absent disks that the records list as empty, so it missed only two servers and marked none as unreconciled. The confirmation of the map's history then counted all three as silent, and waited.

**Fix.** A controller that has observed the rebuild also ignores offline disks without an extent. That is the assumption which the rebuild has just made. After a restart of all controllers, it awaits them as before, because the map can be an image.

**Rejected.** Marking the empty disks as unreconciled would stop all version floors until they are removed.

**Test.** `MapConfirmationTest.RebuiltMapDoesNotAwaitDrainedServersInSeveralRacks`
