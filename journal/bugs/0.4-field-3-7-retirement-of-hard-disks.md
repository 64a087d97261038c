# Retired hard disks got new volumes, and kept those in the trash (field-3, field-7)

**Found by** an independent tester (a model), on real processes.

**Symptom.** With all hard disks drained, a new volume had all three copies on them. A volume in the trash blocked their drain, and no command changes its class.

**Cause.** The default class counted flagged disks, and placement applied the class of a volume in the trash.

**Fix.** The default is the first kind whose unflagged disks suffice, and a retired kind is refused. The class of a volume in the trash yields if only the other kind can receive extents.
Ignoring that class altogether would have sent deleted data to SSDs in every drain.

**Test.** `DiskClassTest.NewVolumeAvoidsAKindWhoseDisksAreFlagged` and `OnlyVolumeInTheTrashLeavesAClassThatIsRetired`. Both scripts passed with the fix, and were removed.
