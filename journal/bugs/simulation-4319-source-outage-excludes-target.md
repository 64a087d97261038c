# The outage of a source excluded a healthy target for 60 s (journal-4)

**Found by** the cluster simulation, in seed 4319 of release 0.2.

**Symptom.** After the faults had ended, a drain stayed blocked because no disk "has room". The only possible target was empty.

**Cause.** A target counts as unreachable for 60 s if its move fails for the seventh time while the sources work. The earlier
failures were those of a source's outage. The source returned, and one more attempt failed on a connection from before its power loss.

**Fix.** A failure counts against the target only if no move has failed during an outage of its sources in the last 5 s.
With that change, the seed passes on release 0.2.

**Test.** `TargetExclusionTest` fails without the fix. It was not repeated on real processes.

**Cost.** After a source's outage, a target that really cannot reach its sources is excluded about 6 s later; not measured.

**A later lead**, a drain that stays blocked after a partial partition and a restart, was searched for in 900 scripted simulations of 4 or 5
servers. Of those in which the racks permit the drain, all but one ended within 15 s of the last fault. In that one, the only target had
really been cut off from its sources, and its seventh failure came as the faults ended. The drain resumed after the documented minute.
