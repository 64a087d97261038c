# Two servers formatted one drive, and a hung device blocked others

**Found by** an independent tester (a model), on real processes; J46 by reading the journal.

**Symptom.** Two `disk add` commands on the ports of one drive both succeeded, if one port delayed its writes. Within one server, a device without a serial number that hung while it was formatted blocked all other such devices (J46).

**Cause.** The lock around the check and the first write existed only within a server, and its key was the serial number alone.

**Fix.** The key is the serial number and the size, and a server also claims it at every controller that answers. The claim is kept in memory, and lasts until the disk is registered, because the other server would otherwise open the new disk too.
It expires after 30 s, and is renewed for a drive with a serial number. It needs neither a leader nor a commit.

| Other option, rejected on paper | Reason |
|---|---|
| Refuse a registration whose serial number is in service | Virtual machines and the units of an array share serial numbers, and the late write has already hit the first disk. |
| Read the superblock again after a delay | It delays every addition, and a slower write defeats it. |

**A failed attempt.** A prototype let the lock within a server expire. The other drive was then added. But a simulation also hung one port of a drive at 30 moments, and added its second port. At the three moments
just before the first write, the port's recovery overwrote the superblocks and journal pages of the disk in service, and the map had two disks for the drive. The code was not kept.

**What remains.** A hung device without a serial number still blocks those of its size in its server; the error now names it. Across servers, such drives are unprotected at a server's start and after 30 s,
and no drive is protected if the two servers reach no common controller of this release.

**Test.** `TwoServersAddOneDriveOnce`. `HungFormattingDoesNotBlockAnotherDriveWithoutSerialNumber` has the remaining case as an expected failure.
