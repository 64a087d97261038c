# The completion of a rebuild applied a change that had been reverted

**Found by** an independent tester (a model) of the fixes of ownership and recovery.

**How it showed.** Three servers miss a command and its reversal, and a fourth misses only the reversal. The map is rebuilt from the three.
The completion then lifted a confirmed fence, moved a restored volume to the trash, or renamed it.

**Cause.** The latest copy of the record equalled the rebuilt one, so it did not count as missed, and the fourth server's copy won.

**Fix.** Every copy between the rebuilt record and the rebuild counts as missed. Its disk keeps it, and the latest one decides.

**Test.** `MissedNameTest.RevertedRenameIsNotApplied`, which failed without the fix.

**Cost.** A returning disk whose record differs only in its owner now also asks for `evac map reconcile`.
