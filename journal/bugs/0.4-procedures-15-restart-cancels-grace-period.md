# A restart of the cluster cancelled a grace period (procedures-15)

**Found by** an independent tester (a model), on real processes.

**Symptom.** One server was stopped in a window, and the others restarted. Half of its extents were repaired within 20 s, with a grace period of ten minutes.

**Cause.** A restarted replica had 3 s from its registration to verify itself. It cannot do so before the map records its absent peer as offline, and a disk with many extents needs longer anyway.

**Fix.** The 3 s start at the later of that record and the disk's last verification.

**Test.** `PlacementTest.VerificationTimeStarts*`. The script passed with the fix, and was removed.

**Cost.** Beside a corrupt copy, the repair of an offline one starts 3 s later.
