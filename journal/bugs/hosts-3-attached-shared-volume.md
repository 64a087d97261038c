# A fence of a shared volume ended with a restart, and its device dropped small writes

**Found by** an independent tester (a model) of the clients and connectors.

**Symptom.** After `volume fence`, a restarted attachment of a shared volume wrote again. A buffered write of a few bytes to
such a device was lost, and `sync` exited with 0.

**Cause.** Only ordinary volumes checked the generation limit, and qemu's export names omitted it for shared ones. The kernel
has no logical block size of 64 KiB, so it accepted writes that the volume refused at their writeback.

**Fix.** A handle of a shared volume refuses writes once the generation has reached its limit. `attach` creates no writable
device for a shared volume.

**Tests.** `EvictionTest.GenerationLimitKeepsAFenceOfASharedVolume` and `test_shared_volume_is_attached_only_read_only`.

**Cost.** A program that wrote aligned blocks to such a device needs a gateway or the library.
