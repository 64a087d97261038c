# After a failover in a healthy cluster, a reconnection refused the first write (caches-2)

- **Found by** an independent tester (a model) of the [fix of hosts-1](hosts-1-reconnection-forgets-provisional-read.md).
- **Symptom.** qemu started after `volume fence`, and its gateway restarted 5 s later. All its writes got `EPERM`.
- **Cause.** Only a write cleared the open's id from the host's record.
- **Fix.** The session also clears it once the volume is settled, if no read is provisional, has changed, or can still become provisional.
- **Test.** `GatewayRestartTest.SettledVolumePermitsAReconnectionOnlyAfterFinalReads`.
- **Cost.** One more commit for such an open.
- **Still open.** A reconnection before the sweep and the next report is refused; `UnsettledVolumeRefusesNoReconnectionWithoutReads` is expected to fail.
