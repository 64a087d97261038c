# A reconnection forgot a provisional read (hosts-1)

- **Found by** an independent tester (a model) of the clients and connectors.
- **Symptom.** After `volume fence`, the next host's qemu read a block while the replica with the fenced host's last write was silent. Its gateway restarted.
  qemu's first write then succeeded, and the block had the fenced write.
- **Cause.** Provisional reads end with their session, and the [host's record](closes-4-reconnect-forgets-changed-read.md) covered only unfinished writers of its own host.
- **Fix.** The record stores the generation at which the first open saw an unsettled volume. Until that is settled, an open that does not share its gateway's writer
  stores its id there, and its first write clears it. An open that finds another one's id makes the host's writes fail for good.
- **Rejected.** Recording each provisional read would be exact, but a read beside a silent member would then wait for a controller. A volume that has been settled
  since is no exemption, because the fenced write can have won.
- **Tests.** `GatewayRestartTest.ReconnectionIsRefusedAfterProvisionalReads` and `WriteConfirmsOnlyTheProvisionalReadsBeforeIt`.
- **Cost.** Four tagged fields. The refusal does not know whether a read was provisional. It hits a host that starts on an unsettled volume and reconnects before its first write,
  or reconnects twice without a write while the volume stays unsettled. Such a reconnection also needs a controller.
- **Both false refusals** were shown by a tester (a model) of this fix. The first is [narrowed](caches-2-reconnection-after-failover-is-refused.md). The second (caches-1)
  stays, because reads beside a dead server are provisional.
- **Limit, by reading.** The owner's provisional read of a hole, on disks without index space, is not recorded.
