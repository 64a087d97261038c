# Old clones of two offline disks confirmed each other

**Found by** an independent tester (a model) of durability, as a way around the fix of journal-31.

**Symptom.** With two servers down and the third disk dead, `disk add` accepted old images of both offline disks.
All 32 blocks then read their old version, with `health` `ok`.

**Cause.** The union rule took two relocated disks for one complete answer, and the first clone counted as another
copy when the second was added.

**Fix.** Relocated disks confirm each other only if all three of a copy set answer. Beside a failed member, an
unconfirmed disk is no other copy, so the second clone is refused.

**Tests.** `DiskRelocationTest.TwoRelocatedDisksWaitForTheThird` and `RefusesSecondCloneBesideFailedDisk`.

**Cost.** Two disks without serial numbers that change servers need the third, or `disk accept-salvage`. Clones of
all three still pass for three moved disks.
