# A reserved volume got ENOSPC in an approved outage

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** A thin volume had filled six disks, and `maintenance start` approved the stop of one server. Writing a reserved
volume then failed on 9 of the 25 extents that had no copy on that server.

**Cause.** The substitutes of the stopped disk need space that nobody holds. They took that of the other reserved extents.

**Fix.** The check refuses an outage if the reserved extents of its disks exceed the free space of the other disks.

**Test.** `MaintenanceSpaceTest.RefusesOutageIfSubstitutesOfReservedExtentsDoNotFit` fails without the fix.

**Cost.** A full cluster with reserved volumes needs `--force` for maintenance. The check sums over all disks, so it can approve
an outage whose space is on disks that the placement rules exclude.

**Still open.** An unplanned outage; the script now omits the window. In that run the substitutes need 23 MiB and the five disks
have 9.4 MiB, so no choice of targets avoids the error. Refusing the substitutes would only move it to their extents. A fix must
refuse thin writes earlier, by holding one server's share of all reservations on the others. With the reserve of 2.5%, that
matters below about 35 servers (calculated).
