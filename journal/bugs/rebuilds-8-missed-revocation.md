# A revocation that a rebuild had missed never returned to the map

**Found by** an independent tester (a model) of map rebuilds.

**How it showed.** `certificates revoke` exited with 0 while three of five servers were down. The map was rebuilt without the other two.
They returned, but a controller that was reinstalled later obeyed the revoked operator.

**Cause.** Two servers confirmed a record, although a rebuild can miss two. A completion read no revocations.

**Fix.** The command [waits for enough servers](limits-2-rebuild-undoes-confirmed-change.md). A disk reports the revocations that the map
lacks, which raises `map_unknown_extents`, and `evac map reconcile` adds them.

**Test.** `test_revocation_that_a_rebuild_has_missed_returns_to_the_map`, which failed without the fix.

**Cost.** No format changes.
