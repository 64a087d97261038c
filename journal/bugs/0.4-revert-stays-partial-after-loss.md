# A revert that a loss had interrupted left its volume partial for ever

**Found by** an independent tester (a model), by reading the code.

**Symptom.** After `volume accept-loss` every snapshot is damaged, so each revert was refused, and the partial volume could not be opened. `mirror promote --force` of a complete volume claimed the contents of a damaged snapshot.

**Cause.** The refusal protects a complete volume, but also applied to a partial one. The forced promotion had no check.

**Fix.** The interrupted revert, and that of a promotion, skip the lost extents. Both commands make the volume usable, and exit 1 with a message. Zeroing those extents was rejected: after a salvage, most of their blocks are right.

**Test.** `test_revert_that_a_loss_has_interrupted_reverts_the_other_ranges`, `test_forced_promotion_reports_a_damaged_snapshot`.

**Cost.** None.
