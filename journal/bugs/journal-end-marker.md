# Writes reverted if both copies of the last journal page were destroyed

- **Found by** the developers (models), while they fixed [journal-11](journal-11-damaged-write-reverts.md).
- **Symptom.** The disk opened without an error, and the writes of its last commit read as their previous versions.
  With that damage on every remaining disk, acknowledged writes were lost.
- **Cause.** Recovery took the absence of a valid page as the end of the journal.
- **Fix.** The end needs proof: each commit writes an end marker after its pages, in the same request. The copies are
  written one after the other, so a crash leaves the old or the new marker in one of them. Without a marker the disk
  is salvaged, which finds the writes in their slot headers. The first commit of a half erases the marker of the other
  half before it is acknowledged.
- **Sibling.** A hung commit can complete after its drive has been opened at another path. It then replaced one copy of
  the last commit with a valid page. Two different valid copies now count as damage. A late write to a slot, or to an
  earlier page, was detected already. Waiting for the hung request was rejected: a new process cannot know of it.
- **Rejected on paper.** Searching the free slots at each start reads the whole disk and misses trims. An empty commit
  after each one doubles the requests, or leaves a window if it is delayed.
- **Tests.** `JournalTest.SalvagesWriteIfBothCopiesOfLastCommitAreDestroyed` and
  `SalvagesWriteIfLateCommitOfEarlierOpeningReplacesItsFirstCopy` fail without the fix.
  `RestoresEndMarkersAfterCommitThatLacksThem` and the crash tests show that a power loss causes no salvage.
- **Cost.** 4 KiB more in both requests of a commit, and two requests for each rotation; CPU time and drain rate not
  measured. A power loss during a commit whose other copy is damaged now causes a salvage. The format gains a page type
  and a tagged field, which release 0.2 ignores.
- **Left.** The first commit after one of an earlier release has no marker to replace. A drive that loses both
  acknowledged writes of a commit, and keeps the old markers, is a rolled-back disk.
