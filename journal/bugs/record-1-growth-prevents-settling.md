# A growth after a takeover left the volume unsettled (record-1)

- **Found by** an independent tester (a model) of the core.
- **Symptom.** After a gateway restart and `volume grow`, writes and trims ended in `ENOSPC` on an almost empty cluster.
- **Cause.** The owner's sweep covered the size at its open, which the controller ignores. No floor rose, so trim records filled the index.
- **Fix.** Each session report extends a sweep that has started.
- **Test.** `UnsettledTrimTest.VolumeThatGrowsBeforeTheFirstWriteIsSettled` fails without the fix.
- **Cost.** One comparison of each new extent; not measured.
