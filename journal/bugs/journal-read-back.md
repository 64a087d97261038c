# A move did not read the journal of its targets back

**Found by** the developers (models), as a lead of [media-1](media-1-cutover-before-read-back.md). It is shown only in simulation.

**Symptom.** Three targets stored their blocks but lost their journal writes, and the cutover freed the sources. If they restarted before
the scrubber read their journals, they were salvaged or, by reasoning, rolled back.

**Cause.** The read-back covered only the slots.

**Fix.** A member with blocks to read back first reads one copy of each journal page that a restart would replay, and that it has not
read since it wrote it. While a snapshot is incomplete, that includes the older half. If a page has no intact copy, the disk
rewrites its journal and fails the synchronization, so the controller chooses another disk.

**Tests.** `journal_read_back_test.cc` was an expected failure, and passes. `JournalTest.ReadBack*` drops a commit at each position of a half.

**Cost.** About one more seek for each move to a hard disk. The first move to a disk also reads the pages since its start, at most
two halves (not measured). In `OvertakingTest` at 40 MB/s, five simulated runs overtake 17 to 23 extents, with a median of 19, and take 1.5 to
1.8 s instead of 1.3 to 1.6 s. The target of 20 stays in that test's expected failure, and the limit for the median there is now 16.

**Earlier attempts** read the pages of each transition separately: before the blocks, concurrently with them, and in requests of
2 MiB. Each gave a median of 19 too, and was dropped for that reason alone.

**Not covered**, by reading: a [former holder](../../docs/design/synchronization.md#former-holders) frees its copy once a member has read the restored block,
without a read of that member's journal. The slots then survive a restart only through a salvage, if all members have lost those writes.
