# Two hung copies stall an extent

- **Found by** the project's benchmark of dying disks.
- **Symptom.** An extent of 1 GiB stalled for 22 s. It stalls without limit if only the hung disks hold an
  unacknowledged write.
- **Cause.** Writes need two members of `current`, so they wait for the copy from the third. Stalls beyond that copy
  were the [deadlock of shared scans](evacuation-11-shared-scan-deadlock.md), which is fixed.
- **Why the unlimited wait stays.** Suppose that A and B store version 2, and C stores version 1. A reader that asks
  A and B returns version 2, and leaves no trace on C. A and B then hang. No process can tell this history from the
  one without the reader. Continuing with version 1 would undo a value that was read, and the data of version 2 is
  only on A and B. Waiting is the only answer that is right in both histories; `evac disk fail` lets an operator
  give version 2 up.
- **Not attempted.** Accepting writes before the cutover. That needs reads to consult `next` in place of a majority
  of `current`, which changes the quorum rules.
- **Test.** `StalledDiskTest` covers the wait for hung copies and its end.
