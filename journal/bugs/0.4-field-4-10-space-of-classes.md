# The forecast and `volume set-class` ignored the space of a class (field-4, field-10)

**Found by** an independent tester (a model), on real processes.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Beside empty SSDs, `status` reported room for a storm, and the drain of one hard disk was then blocked. | The forecast and `batch_cannot_drain` added up both classes, although no drain leaves its class. | Both count each class by itself. A rack's loss still counts all disks, because a repair can leave its class. | `CapacityForecastTest.EmptySsdsAreNoRoomForTheDrainOfHardDisks` |
| A volume of 280 MiB filled a class of 224 MiB, and another volume got `ENOSPC`. | `volume set-class` checked servers and racks, but no space. | It refuses a volume that does not fit beside the class's data and the volumes that are moving there. | `test_set_class_refuses_volumes_that_exceed_the_class_together` |

**Cost.** `volume set-class` asks every shard once. Two concurrent commands can count on the same space.
