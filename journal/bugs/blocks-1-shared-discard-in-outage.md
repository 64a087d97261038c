# The discard of a shared volume failed while one server was down

**Found by** an independent tester (a model) of the fix of [audit-1](audit-1-shared-zeroing-skips-failed-write.md), which caused it.

**Symptom.** Beside a dead server, 31 of 32 concurrent trims of an empty shared volume got `ENOSPC` or `EIO`.

**Cause.** Without the answers of all members, a trim stored a record for every hole. All trims had checked the index before the first record was stored.

**Fix.** That part is undone: a large trim skips holes beside a silent member again. Waiting for that member was rejected on paper, because one
ordinary fault would stall the trim for the grace period.

**Test.** `SharedTrimTest`, with requests of 64 MiB beside a dead server, fails without the fix. The tester's script passes in 0.1 s.

**Cost.** A failed write on a late member can again undo a large trim. `LargeZeroingSupersedesFailedWriteOnALateMember` passed with the first fix, and is now expected to fail.
