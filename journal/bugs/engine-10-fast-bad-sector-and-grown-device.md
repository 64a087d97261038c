# One bad sector counted as 34 errors, and a grown device lost a superblock (engine-10, engine-12)

**Found by** an independent tester (a model) of the disk engine.

**How it showed.** A sector that failed after 20 ms counted as 34 read errors. An enlarged device whose first
8 KiB were zeroed did not open.

**Cause.** Every retry of a fast failure was counted. The third superblock stayed at the formatted size, but
was sought at the end of the device.

**Fix.** Retries count only if the slot turns out to have no bad sector. They still happen, because a fast
failure can be transient. From format 3 on, an enlarged device gets a fourth superblock in its last page when
it is opened. Release 0.2 would not update that copy, and so would leave retired keys in it.

**Test.** `BadSectorTest.IsCountedOnceIfItFailsFast` and `SuperblockTest.OpensAGrownDeviceFromItsLastPage`.

**Cost.** One tagged field in the superblock.
