# A rebuild served salvaged blocks without `accept-salvage`

**Found by** an independent tester (a model) of the operator's procedures.

**How it showed.** Three members lost their journals, and the map was lost. After two reconciliations, trimmed
blocks returned their former data.

**Cause.** A disk cleared its salvage mark when no replica was unverified, and an unconfirmed extent has no
replica. The controller also let salvaged disks free a volume that the rebuild had missed.

**Fix.** The mark stays until every stored extent has a verified replica. A disk that a rebuild has missed
keeps the extents of unknown volumes.

**Test.** `SalvagedBlocksAreServedOnlyOnceAccepted`, `SalvagedDisksKeepAVolumeThatTheRebuildMissed` in
tests/simulation/incomplete_map_test.cc. Without the fix, they fail.

**Cost and limits.** Such extents need `disk accept-salvage`. Salvaged blocks of a purged volume can then
appear as `recovered-ID`.
