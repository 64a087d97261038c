# A planned promotion lacked the last writes after an early `mirror start` (backup-11)

**Found by** an independent tester (a model), on real processes of release 0.4.

**Symptom.** The demoted source became a secondary of its own secondary. The promotion's error advised a second demotion, after which it exited 0 without the last writes.

**Cause.** `mirror start` accepted the cycle, and one message covered a primary, a secondary and a demoted source without a final snapshot.

**Fix.** `mirror start` refuses a source that is the volume's secondary, and each state has its message. A promotion from a deliberately demoted secondary stays possible: it has exactly that source's contents.

**Test.** `test_source_cannot_follow_its_own_secondary`.

**Cost.** None.
