# A brief read fault at a start destroyed intact data (engine-4, media-3)

**Found by** independent testers (models) of the disk engine and of faulty media.

**How it showed.** While disks opened, all their reads briefly returned errors, zeros or garbage. Acknowledged
writes reverted or read as zeros, or a salvage overwrote an intact journal.

**Cause.** Recovery took a failed or empty read for the contents of the medium. Its retries had no delay, so
they fell into the same fault.

**Fix.** Such a read counts only if it happens both before and after a probe in which the superblock reads as
valid; one period of faults cannot cover both reads and spare the probe. The rule covers the journal's first
pages and end, armed slots, the salvage and the marking of corrupt blocks. The journal is replayed again
before a salvage starts, and before it is overwritten. A failed probe, or an unreadable device, makes the
server retry the opening. A device that seems blank or foreign at a recorded path is read again for about an
hour. The first attempt retried only failed probes, and the script still failed: the retry met the fault at
the superblock, and reported the disk as absent.

**Test.** `ReadOutageTest` starts a fault of each kind and of several lengths at every read of an opening.
`AbsenceRecheckTest` covers the superblock.

**Cost.** An opening takes about 16 more page reads. A salvage reads the chunks with an empty slot twice. A
disk that fails all reads at a start is `offline` instead of `failed`, so its repair waits for the grace
period. Wrong bytes that last, but spare the superblock, still count as the medium's contents.
