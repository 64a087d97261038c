# A failed demotion left no writable site (archive-6, field-6)

**Found by** an independent tester (a model), on real processes of release 0.4.

**Symptom.** At 256 snapshots, or with a history of eight times an extent, `mirror demote` exited 1 but had demoted the volume. The secondary could not be promoted. Planned switches alone reached that history.

**Cause.** The role and the final snapshot were two requests, the snapshot had the ordinary limits, and it never expired.

**Fix.** One commit changes the role and requests the snapshot, or does neither. The snapshot may use a reserve of 16, is limited only by the size of the version table, and expires after 30 days.
A refusal alone was rejected: with locked snapshots, no switch would be possible. If the creation is abandoned later, the error says that the volume is demoted.

**Test.** `test_killed_demotion_has_its_final_snapshot`, `test_planned_switch_needs_no_room_in_the_history`, `test_demotion_exceeds_the_maximum_of_snapshots`.

**Cost.** A volume can have 272 snapshots.
