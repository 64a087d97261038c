# A power loss during a migration silently truncated a journal of format 1 (J14)

**Found by** a test for a limit that the [migration's entry](../disk-migration.md) had only reasoned about. It was worse than reasoned.

**Symptom.** A disk of release 0.1 had stopped in a checkpoint that filled 17 of the 32 pages of its half. After a power loss at one write of its migration,
it opened without its last acknowledged write, and did not count as salvaged. With 24 pages, the later ones revealed the damage, and it was salvaged as expected.
Shown on in-memory disks, not on real processes.

**Cause.** During a checkpoint, the new journal overwrites the second copy of the newer half. Format 1 stores the two copies of a page side by side, so that range has
both copies of the later pages. Without them, the journal seems to end earlier.

**Fix.** Such a disk switches its superblock first, like one with a damaged journal. A power loss before the new journal is written then always causes a salvage.

**Still open.** The salvage itself. If it hits all three members of an extent, they wait for `accept-salvage`, after which trimmed data can return.

| Option to avoid it | Why not |
|---|---|
| Stage the journal in free slots | A full disk has too few, and the new format reads its journal only from the halves. Not built. |
| First move each old page to a single position | The old decoder would need a third layout, and the move would leave one copy of each page. Not built. |
| Refuse the migration | Only release 0.1 to 0.3 can complete the checkpoint, and none runs after the upgrade. The disk would never open. |

Starting the former release once, until its checkpoint is complete, avoids the case. The other half of J14, a disk in a checkpoint that cannot write the second copy of that half, was not tried.

**Test.** `OldDiskTest.PowerLossBesideLongPairedCheckpointLosesNoWriteSilently`.

**Cost.** None without a power loss.
