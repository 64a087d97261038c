# `last_scrub_time` advanced while every read failed

**Found by** an independent tester (a model) of faulty media.

**Symptom.** A disk with a read error rate of 1 reported 15 complete passes in 20 s.

**Cause.** The scrubber ignored the blocks that it could not read. A fault of the whole disk does not mark
them as corrupt, so nothing else recorded them.

**Fix.** A pass counts only if each block was verified or found corrupt. The flag is stored with the
scrubber's position.

**Test.** `ScrubFaultTest.RecordsNoPassWhileAllReadsFail`, which fails without the fix.

**Cost.** One tagged field in the scrubber's record.
