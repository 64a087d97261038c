# A rebuild never ended under an id that only flash devices had

**Found by** an independent tester (a model) of [the previous fix](0.4-final-ttools-5-second-rebuild-never-ends.md). Release 0.4 has the bug too.

**How it showed.** Flash devices are formatted while the map is lost, as many as there are disks. After a second loss, `evac map reconcile` waited for running servers without end.

**Cause.** The recovery adopted the id of the flash devices, which hold no records. It adopts another id only if more disks are foreign than are open, and the open flash devices made that a tie.

**Fix.** Open flash devices do not count.

**Test.** `InterimFlashTest.RebuildGivesUpAnIdThatOnlyFlashDevicesHave`, which fails without the fix for one disk a server.

**Not tried:** more such flash devices than disks, none of which hosts a ring. From the code, the id then alternates until some of them are detached.
