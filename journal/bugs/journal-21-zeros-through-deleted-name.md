# Zeros were read through the name of a deleted volume (journal-21)

**Found by** the [simulation](../simulation.md), in 2 of 5,000 seeds. The suspected cause had a guard,
but neither was confirmed.

**Cause.** A creation is sent to several controllers. A copy that a partition has held back arrives
after the name is free again, and creates an empty volume under it. `RandomNameTest` shows this: one
request created two volumes in 32 of 400 seeds without the guard. The two original seeds were not
replayed, so that this was their cause remains an inference. No seed has read zeros from a written
volume.

The guard, a list of deleted creation ids, missed a volume that has been renamed: 1 of 400 seeds
still created two volumes.

**Fix.** A creation is also refused if its volume exists under another name; 0 of 400 seeds then
fail. A copy of a request that has *failed* leaves nothing in the map to compare with. Controllers
discard it once its sender has disconnected, so the library now closes the connections of each
command, as the command line does by exiting. That part has no test of its own.

**Tests.** `VolumeNameTest.DelayedCreationDoesNotTakeTheNameOfItsRenamedVolume` and `RandomNameTest`.

**Cost.** A creation scans the volume records. Each creation, growth and deletion through the library
opens a connection.
