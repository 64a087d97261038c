# A missed rename undid a later deletion

**Found by** a developer (a model) from reading, and then shown on real processes.

**How it shows.** A volume is renamed while three servers are stopped. The map is rebuilt from those three, and the
operator deletes the volume under its former name. Once the other servers have returned, `evac map reconcile` takes
the volume out of the trash, under the former name.

**Cause.** `merge_missed_change` sets the state to `ready` whenever the returning copy holds its name. It cannot tell
a missed restore from a missed rename or fence of a volume that was never in the trash.

**Fix.** A `name_revision` above the rebuild's base shows a rename, deletion or restore since the rebuild. That is later
than every missed change, so the name and the trash state stay. This also ends two siblings: a missed deletion undid a
later restore, and a later fence dropped a missed rename.

**Test.** `test_missed_rename_does_not_undo_later_deletion` in tests/integration/test_diverged_maps.py, and
tests/unit/map/volume_lineage_test.cc.

**Cost and limits.** No format changes. A missed change still brings back the fences of its copy, even one that was lifted
since the rebuild. Controllers of 0.2 do not set `name_revision`.
