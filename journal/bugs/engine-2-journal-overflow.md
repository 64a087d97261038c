# A purge overflowed the journal for good (engine-2, media-4)

**Found by** independent testers (models) of the disk engine and of faulty media.

**How it showed.** An empty volume of 512 GiB was purged while 64 MiB disks hung, or their servers were
paused. The disks failed, also after every restart, with the other volumes on them.

**Cause.** While any write was in progress, every dropped extent got a record, because that write could still
reach an armed slot. This backlog had no bound, and filled the new half before its snapshot.

**Fix.** Without armed slots, only an extent that has records needs a drop record, so the index bounds the
backlog. A disk whose half is already full writes a new snapshot into the other half when it opens. A crash
during that snapshot leads to a salvage.

**Test.** `JournalOverflowTest`, which also replaces a full index and all records at each position of the
journal.

**Cost.** None beyond that of [journal-11](journal-11-damaged-write-reverts.md).
