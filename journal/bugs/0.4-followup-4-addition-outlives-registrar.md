# A server crashed when it registered again during `disk add` (followup-4)

**Found by** an independent tester (a model) who followed up the leads of the others.

**Symptom.** `disk add` had waited 5 s for a hung drive when the server's thread registered again. The server died in the allocator.

**Cause.** `ShardInstance` destroyed its services before the `RpcServer` that owns the tasks of their requests. The scope guard of `DiskOpener::identify_device` then erased from a destroyed set.

**Fix.** The instance destroys its server first, which covers the requests of all its services. The two other owners of an `RpcServer`, the controller and its connection threads, already did.

**Test.** `DiskIdentityTest.RegistersAgainWhileAnAdditionWaitsForAHungDisk`, which ends with a double free without the fix.

**Cost.** None.
