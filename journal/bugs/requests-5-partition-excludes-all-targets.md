# A short partition excluded every target for a minute (requests-5)

**Found by** an independent tester (a model) that checked a record of clients' requests, in one random run.

**Symptom.** 47 s after a partition between the storage servers, four healthy ones were still `server_unreachable`, and drains reported
missing room. Requests waited 48 s for the drain of an extent with one member offline and one cut off from the gateways.

**Cause.** Each target failed to copy from sources that answered the controller, and was excluded for 60 s, however short the fault.

**Fix.** An exclusion lasts as long as the shard has failed, at least 10 s and at most 60 s.

**Test.** `StoragePartitionTest.DrainResumesSoonAfterAShortPartition` fails without the fix. On real processes, a drain ended 60.0 s after
a partition of about 17 s before the fix, and 10.2 and 9.9 s after it with the fix.

**Cost.** A target that stays cut off is tried about two more times in its first minute (calculated).
