# A rebuild without two servers undid a confirmed fence, rename or deletion

**Found by** an independent reviewer (a model) of the stated limits; then shown in simulation.

**How it showed.** One disk of a small volume is offline during the command. The map is lost while the other two are down, and
`evac map reconcile` proceeds with the outdated record, without `--allow-incomplete`.

**Cause.** Two missing servers are safe for a write, which has three copies. A record is confirmed by two.

**Fix.** The rebuild waits unless each volume has an extent with two present members. `--allow-incomplete` overrides that, and the
refusal states the risk.

**Test.** `MissedNameTest.RebuildWaitsIfOneServerAloneHasTheRecordOfAVolume`, which failed without the fix. It has not run on real processes.
`MapRecoveryTest.WaitsForSoleCopyWhoseServerCrashesAfterReconciliation` now passes the flag in its set-up.

**Cost and limits.** More recoveries need the flag. A change that was made while two of a volume's three servers were down is stored by
one, and can still be undone.
