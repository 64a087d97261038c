# `bench` passed a torn block of earlier runs (platform-9)

**Found by** an independent tester (a model) of the platform.

**How it showed.** `--mode verify` exited 0 for a block whose halves came from two earlier writes.

**Cause.** Only the run's own writes were compared, because an earlier run with smaller requests mixes sectors legitimately.

**Fix.** Half of each sector's run id records the alignment of its write. Adjacent sectors must agree if both of their writes covered both.

**Test.** `VerifierTest.DetectsTornBlockOfEarlierInvocations`.

**Cost.** A run id has 32 random bits. Data of earlier releases is not checked for this. CPU not measured.
