# A stripe group used fewer disks than it could

**Found by** an independent tester (a model) of faulty media.

**Symptom.** On 48 disks in three racks and five batches, 52 of 100 groups used only 45 to 47 disks.

**Cause.** Extents were placed one by one. The unused disks that remained for the last ones shared a rack or a batch.

**Fix.** If the fleet has a disk for each copy, a group is planned whole, and planned again if a disk exceeds its share.
A volume may discard 32 plans in a row, and four for each group on average. The script then finds 48 disks in all 100 groups.

**Test.** `BatchCountTest.StripeGroupTakesEveryDiskOfThreeRacks` has three and five batches. With five, it fails without the fix.

**Cost.** About two plans for each group in such a fleet. CPU time was not measured.

**Failed attempt.** Choosing the second disk of an extent again is exact for three batches, but left 53 of 100 groups short with five.
