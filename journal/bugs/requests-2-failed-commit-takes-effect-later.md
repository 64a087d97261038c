# A refused trim took effect after its journal commit had failed

**Found by** an independent tester (a model) of clients' requests.

**Symptom.** All members failed their writes for a few seconds, in which the owner trimmed a block and was fenced. The trim got `EPERM`, and
another client read the old data. Once the disks worked again, the block was zeros.

**Cause.** A failed commit returns an error, but its records stay queued. The replica then no longer counted the write as admitted,
so it reported the old version to later generations as final.

**Fix.** The replica remembers such a write until the store has completed it. Meanwhile it fails the reads, tables and promises of later
generations, as it does for a write that a stall has expired.

**Test.** `FailedCommitTest.QueuedTrimIsNotHiddenFromALaterWriter` fails without the fix. In the tester's script, the trim now gets `EIO`.

**Cost.** After a takeover, the reads of an extent wait while two of its members have such a write. With one, reads and writes had the
same results as before, on real processes with three and with six servers. No format changes.

**The same mistake in the map's records.** A disk reported them as stored after their commit had failed, so `settings set` succeeded although
no disk could write. It now waits for a successful commit. `FailedCommitTest.CommandFailsUntilADiskHasCommittedItsChange` fails without that.
