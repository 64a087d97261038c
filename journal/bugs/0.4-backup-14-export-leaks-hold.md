# An export left a hold that never ended (backup-14)

**Found by** an independent tester (a model).

**Symptom.** A mirror held the export's snapshot, and the formerly newest snapshot never expired.

**Cause.** The hold was released only after a successful deletion.

**Fix.** It is always released. The export's snapshot expires by itself.

**Test.** `test_export_releases_its_hold_if_its_snapshot_must_stay`.

**Cost.** None.
