# A deleted snapshot's version was never freed (A31, seed 780022757)

**Found by** the cluster simulation of release 0.4, and left open.

**Symptom.** A disk kept a version that no snapshot reads, until the next write to its block.

**Cause.** A destaging had appended the block's record under the former layers. The reclaimer's pass for the new layers read only the index, which lacks a record until its commit.
That commit changes no digest, because the digest already includes the logged frame, so no pass followed.

**Fix.** A pass also examines the blocks of the extent's frames, with their uncommitted records. Committing first would cost two seeks for each pass.

**Test.** `LayeredFrameTest.ReclamationIncludesARecordThatADestagingHasNotCommitted` forces that order. The seed passes too, but other fixes have changed its history.

**Cost.** Each pass visits the disk's frames, about 1,024 at most.
