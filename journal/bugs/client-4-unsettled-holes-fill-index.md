# A trim of unsettled holes filled the index (client-4)

- **Found by** an independent tester (a model) of the client library.
- **Symptom.** After a takeover beside a dead server, the trim of an almost empty volume of 4 GiB failed with `ENOSPC` on empty disks
  of 64 MiB.
- **Cause.** The silent member can hold a former writer's block, so the trim stored a record for every hole. No floor rose until
  the grace period had ended.
- **Fix.** Once trim records make an index a quarter full, its extents are repaired without a grace period. A trim of more than
  16 unsettled holes there waits up to 30 s for that repair, after which it can skip them.
- **Left.** The index can still fill if repairs take longer, or if the holes of eight extents exceed a quarter of it.
- **Test.** `UnsettledTrimTest.TrimOfHolesBesideDeadServerDoesNotFillTheIndex` fails without the fix.
- **Cost.** That wait, and copies that a returning server would have made unnecessary; not measured. Two tagged fields.
