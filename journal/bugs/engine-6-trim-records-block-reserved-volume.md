# Another volume's trims made a reserved volume fail with ENOSPC (engine-6)

**Found by** an independent tester (a model) of the disk engine.

**How it showed.** With the controllers down, a thin volume wrote and trimmed six times the size of the disks.
The next new block of a reserved volume was refused, although the disks were empty.

**Cause.** Trim records filled the three quarters of the index that the blocks of clients could use, and a
reservation held slots but no index space.

**Fix.** Extents with a quota can use the whole index. Each reserved block has at most one entry, and the last
quarter holds an entry for every slot. Repairs share that quarter.

**Test.** `ReservedIndexTest`.

**Cost.** None.
