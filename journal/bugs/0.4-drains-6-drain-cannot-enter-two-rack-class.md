# A drain could not enter a class in two racks (drains-6)

**Found by** an independent tester (a model), on real processes.

**Symptom.** Hard disks in three racks were drained after `volume set-class ssd`, with SSDs in two racks. Every extent kept one flagged copy, and `status` advised adding hard disks.

**Cause.** Only a class move could add a shared rack, and those skip extents with a flagged member. The advice named the kind of the flagged disk.

**Fix.** Any planned move of a copy into its class may share a rack if the class has only two. The advice names the volume's class.

**Test.** `DiskClassTest.DrainEntersClassInTwoRacks` and `ShortfallNamesTheClassOfTheVolume`. The script passed with the fix, and was removed.
