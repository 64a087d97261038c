# A rebuild without two servers undid a confirmed fence, rename or deletion

**Found by** an independent reviewer (a model) of the stated limits; then shown in simulation.

**How it showed.** One disk of a small volume is offline during the command. The map is lost while the other two are down, and
`evac map reconcile` proceeds with the outdated record, without `--allow-incomplete`.

**Cause.** Two missing servers are safe for a write, which has three copies. A record is confirmed by two.

**Fix.** The rebuild waits unless each volume has an extent with two present members. `--allow-incomplete` overrides that, and the
refusal states the risk.

**Test.** `MissedNameTest.RebuildWaitsIfOneServerAloneHasTheRecordOfAVolume`, which failed without the fix.
`test_rebuild_waits_for_one_of_the_two_servers_that_store_a_rename` runs the case on real processes.
`MapRecoveryTest.WaitsForSoleCopyWhoseServerCrashesAfterReconciliation` now passes the flag in its set-up.

**Cost and limits.** More recoveries need the flag.

## A fence that one server had stored

**How it showed.** With two of a volume's three servers down, `evac volume fence` exited with 0. A rebuild without the third undid it.

**Cause.** One server confirmed a record if no other answered.

**Fix.** A command succeeds only once every rebuild without `--allow-incomplete` would find its record. That takes three servers, or two
if the volume has only three. A record of the whole cluster takes three, or all but two. Otherwise the command exits with 1 after 5 s, and
says that the change is in effect but can be undone.

**Test.** `UnstoredChangeTest.FenceFailsWhileOnlyOneServerHasStoredIt`, which failed without the fix.

**Cost.** Commands wait for the third server's journal commit instead of the second's; that was not measured.
