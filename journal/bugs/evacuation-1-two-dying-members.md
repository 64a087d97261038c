# An extent on two dying disks never drained

- **Found by** an independent tester (a model) of drains and repairs.
- **Symptom.** Two flagged members had a bad sector and failed their writes. The drain stayed blocked, and blamed a
  lack of room.
- **Cause.** A drain replaces one member. The other one failed its synchronization, but a planned move could exclude
  only targets.
- **Fix.** After an I/O error of a member of `current`, any move chooses its write set as a repair does. If no disk
  is left, the reason includes the member's error.
- **Test.** `DyingDiskTest.DrainsTwoMembersThatCannotRewriteTheirCorruptBlocks`.
- **Cost.** Such a move can use the reserve for repair, and can put two copies in one rack until the racks are
  restored.
