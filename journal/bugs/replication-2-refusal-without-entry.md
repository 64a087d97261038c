# Writes hung without controllers after a drained server restarted (replication-2)

**Found by** an independent tester (a model) of replication.

**How it showed.** A client was idle during a drain, the drained server restarted, and the controllers stopped.
Writes then hung, although two members that the client knew had the new entry.

**Cause.** The former member's refusal, which has no entry, ended each attempt before the other refusals arrived.
The client then asked only the controllers.

**Fix.** After a failed lookup, the client asks all members and waits for a refusal that has an entry.

**Test.** `SlowRequestTest.FindsNewerEntryWithoutControllersAfterFormerMemberRestarts`.

**Cost.** None. Such a request still waits 1 s for the lookup to fail.
