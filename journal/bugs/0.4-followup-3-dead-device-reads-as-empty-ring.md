# A device that died during its scan counted as an empty ring (followup-3)

**Found by** an independent tester (a model), from a lead of the tester of the write log.

**Symptom.** Each flash device returned `ENODEV` while its ring was read after a crash. The disks unbound for good, `accept-salvage` needed no `--force`,
and 64 of 64 acknowledged overwrites were gone although the devices returned intact.

**Cause.** `LogRing::read_contents` turned the error into an empty ring, which lists no stream and so is lost.

**Fix.** The scan of a dead device never ends, so its disks count the ring as missing. The server then [looks for it](0.4-writelog-6-late-flash-is-never-found.md).

**Test.** `WriteLogTest.FlashThatDiesDuringItsScanIsMissingAndReplayedLater` and `LateRingTest.ServerFindsFlashDeviceThatDiedDuringItsScan`.

**Cost.** The disks wait for the device, as for a missing one: 30 s once the map has closed it.
