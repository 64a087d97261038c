# A program of 0.1 could not delete a volume during the upgrade

**Found by** an independent tester (a model) of recovery and upgrades.

**How it showed.** Once the controllers were upgraded, `volume delete` of 0.1 failed and advised `--purge`, which 0.1 lacks.

**Cause.** The controller took the request for a move to the trash, which format 1 does not have.

**Fix.** In format 1, a deletion in wire format 1 is a forced purge, as it was in 0.1.

**Test.** `test_only_the_first_release_deletes_without_purge_in_format_1` in tests/integration/test_rolling_upgrade.py.

**Cost.** None.
