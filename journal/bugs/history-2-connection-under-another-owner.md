# A connection that was open under another owner could write

**Found by** an independent tester (a model) who recorded histories.

**Symptom.** A connection that had been opened without controllers overwrote the other owner's acknowledged block.

**Cause.** The owner that the open had seen was checked only for a client that was not the latest owner. Such a
connection gets its generation at its first write, after a sibling has made its client the owner.

**Fix.** `OwnershipClaim::permits_writes` holds the rule once, and both the controller and the shared writer apply it
to every claim.

**Test.** `EvictionTest.ConnectionOpenedWithoutControllersUnderAnotherOwnerNeverWrites`.

**Cost.** None.
