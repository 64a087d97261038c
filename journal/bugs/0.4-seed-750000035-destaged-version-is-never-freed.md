# A version that was destaged after its snapshot's deletion was never freed (seed 750000035)

**Found by** the cluster simulation, after other changes had given that seed another history.

**Symptom.** A disk kept a version that no snapshot reads, until the next write to its block, change of the volume's snapshots or restart. No read was wrong.

**Cause.** A trim was logged, a snapshot followed, and the block's next write reached the index before the trim. The snapshot was deleted, and the reclaimer's pass found no record of the trim.
The destaging then added that record below the head, and a write never erases its own record. The digest already included the frame, so no pass followed.
The fix of [A31](0.4-A31-retained-version-is-never-freed.md) covers only a record that is appended before the pass.

**Fix.** A destaging reclaims each block to which it has added a record below the head.
A pass could instead wait for the extent's frames, but that forces a destaging. Comparing the count of records would miss this case, in which one record replaces another.

**Test.** `LayeredFrameTest.DestagingErasesAnUnneededVersionBelowTheHead` forces that order, for a trim and for data.
