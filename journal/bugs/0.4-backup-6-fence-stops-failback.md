# The fence of a failback stopped its pulls, and then its application (backup-6, archive-5)

**Found by** an independent tester (a model), on real processes of release 0.4.

**Symptom.** Without TLS, the gateway shared the fenced host's name, so it never pulled, and showed no error. With TLS, the application was still fenced after the failback.

**Cause.** A fence applied to the sessions of transfers, and the worker takes `fenced` for a takeover by another gateway. Neither the guide nor a command named `volume unfence`.

**Fix.** A transfer that begins after the fence is exempt. Promotions and reverts print the `volume unfence` commands; lifting a fence automatically could admit an infected host.
The gateway reports the source's period before it pulls, so any other silent stall raises `mirror_lagging`.

**Test.** `test_gateway_pulls_on_a_host_that_was_fenced_before`, `SnapshotRecordTest.FenceOfAHostSparesOnlyATransferThatBeginsLater`.

**Cost.** None.
