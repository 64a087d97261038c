# A missed rename undoes a later deletion (open)

**Found by** a developer (a model) from reading, and then shown on real processes.

**How it shows.** A volume is renamed while three servers are stopped. The map is rebuilt from those three, and the
operator deletes the volume under its former name. Once the other servers have returned, `evac map reconcile` takes
the volume out of the trash, under the former name.

**Cause.** `merge_missed_change` sets the state to `ready` whenever the returning copy holds its name. It cannot tell
a missed restore from a missed rename or fence of a volume that was never in the trash.

**Fix.** None attempted. The origin stores only a digest of the name, trash state and fences, and a fix must still
take in a missed restore, because a volume that stays in the trash is purged.

**Test.** `test_missed_rename_does_not_undo_later_deletion` in tests/integration/test_diverged_maps.py, expected to fail.
