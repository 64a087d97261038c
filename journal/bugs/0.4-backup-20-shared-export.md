# The export of a shared volume had a state that never existed (backup-20, A8)

**Found by** an independent tester (a model) and an audit of the journal (by a model).

**Symptom.** Blocks changed and changed back between the two passes, and the export exited 0.

**Cause.** The passes compared contents.

**Fix.** The export compares a digest of all block versions before and after one pass. A hole has the version floor, so a reclaimed trim counts too. A write
that the first digest already shows had started before the pass, so the image is at worst that of a crash at that time.

**Test.** `test_write_that_is_undone_fails_the_export_of_a_shared_volume`.

**Cost.** The export also fails if a version floor rises meanwhile, or if a read completes an abandoned write that the first digest lacked. It reads the data
once instead of twice.
