# A move does not read the journal of its targets back (open)

**Found by** the developers (models), as a lead of [media-1](media-1-cutover-before-read-back.md). It is shown only in simulation.

**Symptom.** Three targets store their blocks but lose their journal writes, and the cutover frees the sources. If they restart before
the scrubber reads their journals, they are salvaged or, by reasoning, rolled back.

**Attempt.** Each target read the journal pages written since the transition began, and failed the move if a page had no intact copy.
That delayed urgent moves on hard disks: in `OvertakingTest`, one overtook 19 others instead of the required 20 (simulated).
Reading the journal concurrently with the blocks, and in requests of 2 MiB, gave 19 too, so the change was not kept.

**Test.** `journal_read_back_test.cc` expects the failure.
