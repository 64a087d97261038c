# A bad sector in the journal delayed a salvage by 70 s

**Found by** the random simulation, in seeds 18741, 44778 and 47013 at 5dd44c1.

**Symptom.** The cluster had not recovered 60 s after the last fault, because a restarted disk was still opening.

**Cause** (traced in seed 18741). One copy of a journal page was on a bad sector, whose reads fail after 7 s, and the other was corrupt.
The open replays the journal twice, scans it twice in the salvage, and replays it again. Each pass reads the sector in a chunk and then alone.
With a limit of 120 s, the seeds recovered before 80, 85 and 77 s of simulated time. The second then had a [write's timeout](journal-7-write-timeout-in-burst.md).

**Fix.** A pass first reads the page that has failed in the previous one. If that fails again, so does the chunk around it, without a second request.
The salvage reads the sector 6 instead of 10 times, which takes 42 s.

**Rejected.** Each repetition keeps a transient fault of the device from destroying an intact journal. Remembering the failed chunks across
the passes would save about 28 s, but `check_for_later_commits` skips a chunk that fails, so an outdated failure could hide a truncated journal.
On a real disk, the salvage itself takes hours.

**Test.** `BadSectorTest.DelaysASalvageByLessThanAMinute` fails without the fix.
