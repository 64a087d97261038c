# A loss that was accepted after an incomplete rebuild had no event

**Found by** an independent tester (a model) of the operator's procedures.

**How it showed.** `volume accept-loss` accepted ranges without a `lost` event, also if it could not write
their list.

**Cause.** The completion of the map confirmed the extents without an event, and the command ignored the
result of `fflush`.

**Fix.** The completion commits the events before the entries. The command stops if it cannot write the list.

**Test.** `AcceptedLossHasAnEventForEachExtent` in tests/simulation/incomplete_map_test.cc. Without the fix,
it fails. tests/integration/test_full_storage.py covers the output.

**Cost and limits.** One commit for each extent. An interrupted acceptance can record an event twice.
