# A power loss during a migration silently truncated a journal of format 1 (J14)

**Found by** a test for a limit that the [migration's entry](../disk-migration.md) had only reasoned about. It was worse than reasoned.

**Symptom.** A disk of release 0.1 had stopped in a checkpoint that filled 17 of the 32 pages of its half. After a power loss at one write of its migration,
it opened without its last acknowledged write, and did not count as salvaged. With 24 pages, the later ones revealed the damage, and it was salvaged as expected.
Shown on in-memory disks, not on real processes.

**Cause.** During a checkpoint, the new journal overwrites the second copy of the newer half. Format 1 stores the two copies of a page side by side, so that range has
both copies of the later pages. Without them, the journal seems to end earlier.

**First fix.** Such a disk switched its superblock first, so that a power loss always caused a salvage. On all three members of an extent, that could still lose writes.

**Fix.** The migration first **folds** the half: it copies the later pages over the second copies of the earlier ones. Every page then has a copy outside the new journal. The first of those pages is written last,
and the decoder recognizes a folded half by it.

| Option | Why not |
|---|---|
| Stage the journal in free slots | A full disk has too few, and the new format reads its journal only from the halves. Not built. |
| Recognize the folded page by its index | Failed: a page of format 1 records none, so it passed for the start of a newer half, and the disk was salvaged. The checksum of its predecessor identifies it. |
| Refuse the migration | Only release 0.1 to 0.3 can complete the checkpoint, and none runs after the upgrade. The disk would never open. |

The other half of J14, a disk in a checkpoint that cannot write the second copy of that half, was not tried. It keeps its data and its format, and does not open.

**Test.** `OldDiskTest.PowerLossesBesideLongPairedCheckpointCauseNoSalvage`, with two power losses at any writes. It replaces a test that allowed the salvage.

**Cost.** One verified write for each such page. Until the superblock is switched, each page of that half has one copy, as in any migration during a checkpoint.
