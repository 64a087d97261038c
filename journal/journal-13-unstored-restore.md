# A confirmed restore was undone by a loss of the map

**Found by** an independent tester (a model) of recovery and upgrades.

**How it showed.** A rename that succeeded while all storage servers were stopped was undone by the rebuild. A
restore from the trash had the same gap.

**Cause.** The commands returned once etcd had the change.

**Fix.** Like a rename and a deletion, a restore now reports an error unless a majority of each extent's
servers has received it within 5 s.

**Test.** tests/integration/test_unstored_change.py. The test of the restore fails without the fix.

**Cost and limits.** The command does not wait for the disks' journal commit, and other changes, such as
settings, do not wait at all. That test is expected to fail.
