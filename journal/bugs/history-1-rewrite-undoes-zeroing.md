# The owner's settling rewrite undid its acknowledged zeroing

**Found by** an independent tester (a model) who recorded histories.

**Symptom.** The old data was read after an acknowledged write-zeroes, in 10 of 10 trials.

**Cause.** Zeroing skips a block that all members report as a hole, and so stores no version. A rewrite of that block
was still being retried, and landed afterwards.

**Fix.** A block that is being settled, has a provisional read, or may have been rewritten during the query is no
hole. From format 3 on, a ballot cannot replace a hole that all members hold with other contents anyway.

**Test.** `SkippedHoleTest.HoleWithAnUnfinishedRewriteIsWritten`.

**Cost.** One trim record for each such block.
