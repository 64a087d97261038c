# Health was `ok` with two copies on one server

- **Found by** an independent tester (a model) of the operator's commands.
- **Symptom.** After a disk was moved to another server of a cluster with two racks, `status --wait` returned with
  `min_copies` 3. That server's crash then left one copy.
- **Cause.** `min_copies` counted disks, and no health check read the census of servers.
- **Fix.** Copies on one server count as one in `min_copies` and `extents_degraded`. The check `shared_server` names
  the state, and `fsck` fails on it.
- **Test.** `DiskIdentityTest.CopiesThatADiskBringsToOneServerCountAsOne`.
